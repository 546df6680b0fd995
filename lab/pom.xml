<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.magpie</groupId>
    <artifactId>magpie</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>magpie-lab</artifactId>
  <description>Load, exact checks and local clusters.</description>

  <dependencies>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.3.0</version>
    </dependency>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.magpie</groupId>
      <artifactId>magpie-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- Local nodes are started by the release's launcher, so that they get its JVM options. -->
      <resource>
        <directory>../cli/src/release</directory>
        <includes>
          <include>magpie</include>
        </includes>
        <targetPath>dev/magpie/lab/local</targetPath>
      </resource>
    </resources>
  </build>
</project>
