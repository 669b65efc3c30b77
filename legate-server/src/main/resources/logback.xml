<configuration>
  <appender name="stderr" class="dev.legate.server.node.BufferedConsoleAppender">
    <target>System.err</target>
    <filter class="dev.legate.server.node.DisconnectFilter"/>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <charset>UTF-8</charset>
      <layout class="dev.legate.server.node.LogfmtLayout"/>
    </encoder>
  </appender>

  <logger name="dev.legate" level="${LEGATE_LOG_LEVEL:-INFO}"/>
  <!-- Warns at each start that the Vector API is off. The search index has no vectors. -->
  <logger name="org.apache.lucene.internal.vectorization" level="ERROR"/>

  <root level="${LEGATE_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
