# A single server. In the unpacked package: docker build -f deploy/Dockerfile -t nearwatch .
FROM eclipse-temurin:25-jdk

COPY bin /opt/nearwatch/bin
COPY lib/nearwatch.jar lib/classes.txt /opt/nearwatch/lib/
ENV PATH=/opt/nearwatch/bin:$PATH

# --version saves the class archive, from which it starts sooner.
RUN nearwatch --version && useradd --uid 7700 nearwatch && install -d -o nearwatch -m 700 /data
USER 7700
WORKDIR /data
VOLUME /data
EXPOSE 7700

# The first start makes keys, for localhost and this name. The others are for commands in the container.
ENV NEARWATCH_API_HOST=nearwatch NEARWATCH_URL=https://localhost:7700 NEARWATCH_CA=/data/keys/ca.crt
ENTRYPOINT ["sh", "-ec", "[ -d keys ] || { rm -rf keys.new; nearwatch keys keys.new --api-host \"$NEARWATCH_API_HOST\" >/dev/null; mv keys.new keys; }; exec nearwatch up --single --dir server --listen 0.0.0.0 --keys keys \"$@\"", "nearwatch"]
