<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.magpie</groupId>
    <artifactId>magpie-peer</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>magpie-peer-wire</artifactId>
  <description>The records that go through Kafka.</description>
</project>
