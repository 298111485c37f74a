<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.keyflow</groupId>
    <artifactId>keyflow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>keyflow-dist</artifactId>
  <packaging>pom</packaging>
  <description>The distribution: a directory and a tar.gz.</description>

  <dependencies>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-examples</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-testkit</artifactId>
      <scope>provided</scope>
    </dependency>
    <!-- Orders the build. The exclusion keeps the broker off the nodes' class path. -->
    <dependency>
      <groupId>io.keyflow</groupId>
      <artifactId>keyflow-broker</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <configuration>
          <descriptors><descriptor>assembly.xml</descriptor></descriptors>
          <finalName>keyflow-${project.version}</finalName>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
        </configuration>
        <executions>
          <execution>
            <id>directory</id>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <formats><format>dir</format></formats>
            </configuration>
          </execution>
          <execution>
            <id>archive</id>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <formats><format>tar.gz</format></formats>
              <skipAssembly>${archive.skip}</skipAssembly>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
