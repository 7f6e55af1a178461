<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nearwatch</groupId>
    <artifactId>nearwatch</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>nearwatch-replica</artifactId>
  <description>What matchers and store nodes share: marked folders, checksummed files, and the fetching of copies.</description>

  <dependencies>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-feed</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
