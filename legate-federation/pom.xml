<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.legate</groupId>
    <artifactId>legate-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>legate-federation</artifactId>
  <description>Streams, forwarding, handoff and flow control between sites.</description>

  <dependencies>
    <dependency>
      <groupId>dev.legate</groupId>
      <artifactId>legate-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.legate</groupId>
      <artifactId>legate-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../legate-core/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
