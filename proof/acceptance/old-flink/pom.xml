<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.tidewater</groupId>
  <artifactId>old-flink-for-tests</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <description>The jars that run a job in one process, on the Flink that the property flink.version names</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.flink</groupId>
      <artifactId>flink-clients</artifactId>
      <version>${flink.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <configuration>
          <outputFile>${project.build.directory}/class-path-${flink.version}</outputFile>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
