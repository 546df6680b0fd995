<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.magpie</groupId>
    <artifactId>magpie</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>magpie-lab-experiments</artifactId>
  <description>What torture, bench and shapes run. It stands apart so that a node does not load it.</description>

  <dependencies>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-lab</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-lab-disk</artifactId>
    </dependency>
  </dependencies>
</project>
