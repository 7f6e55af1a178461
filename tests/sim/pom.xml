<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nearwatch</groupId>
    <artifactId>nearwatch</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>nearwatch-sim</artifactId>
  <description>The whole cluster in a seeded world, held to its promises through faults.</description>

  <properties>
    <!-- Nodes log the faults that they meet, which are the point here. -->
    <test.log>off</test.log>
    <!-- Time is simulated, so tests side by side cannot disturb each other. At least one JVM. -->
    <forkCount>0.125C</forkCount>
    <jar.skipIfEmpty>true</jar.skipIfEmpty>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-router</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-planner</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-gateway</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-store</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-matcher</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-log</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-log</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
