<?xml version="1.0" encoding="UTF-8"?>
<!--
  Logs go to standard error: by the pattern on a terminal, and else as JSON, unless MAGPIE_LOG_FORMAT
  says text or json. MAGPIE_LOG sets the level of Magpie's own, and MAGPIE_LIBRARY_LOG that
  of everything it embeds. -Dlogback.configurationFile=FILE in MAGPIE_JAVA_OPTS replaces this file.
-->
<configuration>
  <appender name="stderr" class="dev.magpie.cli.logging.FloodSafeAppender">
    <target>System.err</target>
    <filter class="dev.magpie.cli.logging.ExpectedErrorFilter"/>
    <encoder class="dev.magpie.cli.logging.LogEncoder">
      <!-- BookKeeper keeps a line's details in the diagnostic context, which %X prints. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX",UTC} %-5level %logger{0}: %replace(%msg %X){'\s+$', ''}%n%ex{20}</pattern>
    </encoder>
  </appender>

  <logger name="dev.magpie" level="${MAGPIE_LOG:-INFO}"/>
  <logger name="dev.magpie.server.Steps" level="${magpie.timeline:-INFO}"/>

  <!-- Their warnings tell of each election and closed connection, so only their errors are shown. -->
  <logger name="org.apache.bookkeeper" level="${MAGPIE_LIBRARY_LOG:-ERROR}"/>
  <logger name="org.apache.curator" level="${MAGPIE_LIBRARY_LOG:-ERROR}"/>
  <logger name="org.apache.kafka" level="${MAGPIE_LIBRARY_LOG:-ERROR}"/>
  <logger name="org.apache.zookeeper" level="${MAGPIE_LIBRARY_LOG:-ERROR}"/>

  <root level="${MAGPIE_LIBRARY_LOG:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
