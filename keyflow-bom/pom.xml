<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <!-- It has no parent, whose versions of other libraries an importing project would inherit. -->
  <groupId>io.keyflow</groupId>
  <artifactId>keyflow-bom</artifactId>
  <version>0.3.1</version>
  <packaging>pom</packaging>
  <description>The versions of the modules that jobs and clients use.</description>
  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-api</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-codec</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-client</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-routing</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-testkit</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-registry</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-avro</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.keyflow</groupId>
        <artifactId>keyflow-protobuf</artifactId>
        <version>${project.version}</version>
      </dependency>
    </dependencies>
  </dependencyManagement>
</project>
