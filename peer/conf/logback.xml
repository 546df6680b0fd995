<configuration>
  <appender name="err" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0} %.-300msg%n%ex{3}</pattern>
    </encoder>
  </appender>
  <!-- These tell how a failure was handled. -->
  <logger name="org.apache.flink.runtime.executiongraph" level="INFO"/>
  <logger name="org.apache.kafka.controller.BrokerHeartbeatManager" level="INFO"/>
  <logger name="org.apache.kafka.controller.QuorumController" level="INFO"/>
  <root level="${peer.log:-WARN}">
    <appender-ref ref="err"/>
  </root>
</configuration>
