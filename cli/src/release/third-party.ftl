Magpie is under the Apache License 2.0. It comes with these libraries, unchanged, in lib/.
The licences and notices that their jars hold are copied to this folder. Each library's source is at
its address below, and in the Maven repository under its coordinates.

<#list dependencyMap as entry>
<#assign library = entry.getKey()>
${library.groupId}:${library.artifactId}:${library.version}
    ${entry.getValue()?join("; ")}
<#if library.url??>
    ${library.url}
</#if>
</#list>
