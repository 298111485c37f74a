<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.keyflow</groupId>
    <artifactId>keyflow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>keyflow-api</artifactId>
  <description>Job graph, functions, state, codecs and connector interfaces.</description>

  <dependencies>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <!-- Repeats the codec tests with direct access to strings, as in a worker. -->
          <execution>
            <id>direct-string-access</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${argLine} --add-opens=java.base/java.lang=ALL-UNNAMED</argLine>
              <includes><include>**/codec/*Test.java</include></includes>
              <reportNameSuffix>direct-string-access</reportNameSuffix>
            </configuration>
          </execution>
          <!-- Stored map keys are compared as bytes, so no JVM option may change a string's encoding. -->
          <execution>
            <id>utf16-strings</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${argLine} --add-opens=java.base/java.lang=ALL-UNNAMED -XX:-CompactStrings</argLine>
              <includes><include>**/WordOperationsTest.java</include></includes>
              <reportNameSuffix>utf16-strings</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
