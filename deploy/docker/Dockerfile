# From the repository's root:
#   make dist && docker build -f deploy/docker/Dockerfile -t kettle dist
# The base brings the certificates for reaching a hub, and a chown for the data folder.
FROM alpine:3
ARG TARGETARCH
COPY kettle-linux-${TARGETARCH} /usr/bin/kettle
COPY kettle-csi-linux-${TARGETARCH} /usr/bin/kettle-csi
RUN mkdir /var/lib/kettle && chown 7400:7400 /var/lib/kettle
USER 7400:7400
VOLUME /var/lib/kettle
# A node's --listen address is its name among peers, so run it with --network host.
ENTRYPOINT ["kettle"]
CMD ["serve"]
