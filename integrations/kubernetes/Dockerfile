# Build it in an unpacked release archive:
#   docker build -f integrations/kubernetes/Dockerfile -t magpie .
ARG BASE=eclipse-temurin:17-jre-noble
FROM ${BASE}

# The chart's preStop hook needs curl.
RUN apt-get update \
 && apt-get install -y --no-install-recommends curl \
 && rm -rf /var/lib/apt/lists/* \
 && groupadd --gid 7401 magpie \
 && useradd --uid 7401 --gid 7401 --home-dir /var/lib/magpie --create-home magpie

COPY LICENSE /opt/magpie/
COPY third-party /opt/magpie/third-party
COPY lib /opt/magpie/lib
COPY bin /opt/magpie/bin

ENV PATH=/opt/magpie/bin:$PATH
USER 7401:7401
WORKDIR /var/lib/magpie
EXPOSE 7401
ENTRYPOINT ["/opt/magpie/bin/magpie"]
CMD ["node"]
