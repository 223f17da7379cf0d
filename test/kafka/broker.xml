<!-- Kafka itself and its dependencies, for compare.py. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>turntable</groupId>
  <artifactId>kafka-broker</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.1.0</version>
    </dependency>
  </dependencies>
</project>
