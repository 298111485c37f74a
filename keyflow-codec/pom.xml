<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.keyflow</groupId>
    <artifactId>keyflow-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>keyflow-codec</artifactId>
  <description>Binary and JSON encoding, shared by jobs and the query client.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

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
      <plugin><artifactId>maven-source-plugin</artifactId></plugin>
      <plugin><artifactId>maven-javadoc-plugin</artifactId></plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <!-- Record codecs are generated with the class file API of Java 25. The client does not load these classes. -->
          <execution>
            <id>generator</id>
            <goals><goal>compile</goal></goals>
            <configuration>
              <release>25</release>
              <compileSourceRoots><compileSourceRoot>${project.basedir}/src/generator/java</compileSourceRoot></compileSourceRoots>
              <compilerArgs combine.children="append"><arg>${lint.main}</arg></compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>fixtures</id>
            <goals><goal>test-jar</goal></goals>
          </execution>
        </executions>
      </plugin>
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
