<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>peers</groupId><artifactId>peers</artifactId><version>1</version></parent>
  <artifactId>nexmark-generator</artifactId>
  <dependencies>
    <dependency><groupId>peers</groupId><artifactId>common</artifactId><version>1</version></dependency>
    <dependency>
      <groupId>org.apache.beam</groupId><artifactId>beam-sdks-java-nexmark</artifactId><version>2.60.0</version>
      <!-- The generator needs only the core SDK. -->
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>org.apache.beam</groupId><artifactId>beam-sdks-java-core</artifactId><version>2.60.0</version></dependency>
  </dependencies>
</project>
