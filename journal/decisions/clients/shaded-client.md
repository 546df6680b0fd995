# The Java client as one jar

Status: in force. One shaded jar that needs only SLF4J, with a plain servlet filter.

## The problem

The client brought seven jars of Netty, three of Jackson and hash4j into an application, whose own versions then won. It had no sources or Javadoc, and its counts reached no metric.
The obvious servlet filter recorded an asynchronous request of 200 ms as 8.8 ms.

## The jar

`clients/java` shades the `client` module, and keeps only the classes that the filter and the metrics reach, which include all of `MagpieClient`. That leaves 2 MB, and none of Jackson but six annotations.
The `client` module stays as it is, since the commands and the bridge use it beside the server's Netty and BoringSSL.

- **SLF4J is not shaded.** A shaded copy would find no logger, and losses would go unlogged. The jar ran with 1.7.36 and 2.0.17.
- **The shaded Netty does not find BoringSSL,** so the jar uses the JDK's TLS. At a million events a second the whole client takes 0.45 µs for each.
  Netty only makes the TLS engine, so a jar without it would be far smaller. That was not done, since it needs a second way to make engines in `Dialer`.
- **The first POM still brought JSpecify,** which every module inherits. `ShadedJarIT` now checks that SLF4J is the only dependency, and that the client uses no class that was left out.
- The POM needs the repository's address, which the project does not have yet. Whoever publishes it gives `-Dmagpie.url`, and signs the files.

## The filter

It is a plain servlet filter, with no code of Spring's, so one class serves Spring Boot 3 and 4 and other containers. A starter with auto-configuration would save three short beans, but each application must say how to find the merchant anyway.

With the guide's beans, Spring Boot 4.2 and a real node, 20 asynchronous requests of 200 ms were each saved once, with at least 204 ms. CI tests Spring Boot 3.5.

I assumed that a container calls `onComplete` once. The test with a real Spring Boot counted eight events for seven requests: Tomcat 10.1 calls it twice after an asynchronous timeout. The filter now records only the first.

A request without a merchant counts under `(none)`. Dropping it would hide an outage of authentication from the region's failures.
