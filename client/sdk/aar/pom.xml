<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tally</groupId>
  <artifactId>tally-sdk-android</artifactId>
  <version>@VERSION@</version>
  <packaging>aar</packaging>
  <description>Tally's client library for Android</description>
  <licenses>
    <license><name>Apache-2.0</name></license>
    <license><name>MPL-2.0</name><comments>For UniFFI's runtime, which is unmodified</comments></license>
  </licenses>
  <dependencies>
    <dependency>
      <groupId>org.jetbrains.kotlin</groupId>
      <artifactId>kotlin-stdlib</artifactId>
      <version>2.2.0</version>
    </dependency>
    <!-- Earlier versions fail on phones with pages of 16 KiB. -->
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <version>5.17.0</version>
      <type>aar</type>
    </dependency>
    <dependency>
      <groupId>com.squareup.okhttp3</groupId>
      <artifactId>okhttp</artifactId>
      <version>4.12.0</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
