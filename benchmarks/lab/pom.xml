<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nearwatch</groupId>
    <artifactId>nearwatch</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>nearwatch-lab</artifactId>
  <description>In-process benchmarks: engine rivals, the placement simulator, single stages.</description>

  <dependencies>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nearwatch</groupId>
      <artifactId>nearwatch-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.lucene</groupId>
      <artifactId>lucene-core</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Only what nearwatch.jar lacks. The launcher puts both on the class path. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/nearwatch-bench.jar</outputFile>
              <artifactSet>
                <includes>
                  <include>org.nearwatch:nearwatch-bench</include>
                  <include>org.nearwatch:nearwatch-workload</include>
                  <include>org.nearwatch:nearwatch-testkit</include>
                  <include>org.apache.lucene:*</include>
                </includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>**/module-info.class</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <manifestEntries>
                    <Multi-Release>true</Multi-Release>
                  </manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
