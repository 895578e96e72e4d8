# `build-image`, beside this file, fills the context with a server and the libraries that it loads.
# There is no base image and no shell, and nothing is pulled.

FROM scratch
COPY root/ /
COPY --chown=7000:7000 data/ /var/lib/surefoot/
ENV PATH=/usr/local/bin
USER 7000:7000
VOLUME /var/lib/surefoot
# Players and peers, with one more port for each further worker; then the HTTP API.
EXPOSE 7000/udp 7300/udp 7600/tcp
# SIGTERM starts a drain. Allow it 30 s: docker run --stop-timeout 35
ENTRYPOINT ["/usr/local/bin/surefoot"]
CMD ["serve", "--config", "/etc/surefoot/server.toml"]
