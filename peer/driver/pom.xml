<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.magpie</groupId>
    <artifactId>magpie-peer</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>magpie-peer-driver</artifactId>
  <description>Sends the same events to either side, and checks its answers.</description>

  <dependencies>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-peer-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-lab</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
