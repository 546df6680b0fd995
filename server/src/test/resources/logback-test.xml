<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg %X%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.magpie" level="${MAGPIE_LOG:-WARN}"/>
  <root level="${MAGPIE_LIBRARY_LOG:-OFF}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
