<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.keyflow</groupId>
    <artifactId>keyflow-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>keyflow-server</artifactId>
  <description>Configuration, job loading and the wiring of nodes.</description>

  <dependencies>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-connectors</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-query</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <!-- BoringSSL, which TlsContexts uses where it loads. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
