# docker build -t surefoot-postgres deploy/postgres

FROM debian:bookworm-slim
RUN useradd --uid 7000 --user-group --create-home --home-dir /var/lib/postgresql postgres \
    && apt-get update \
    && apt-get install --yes --no-install-recommends postgresql-15 python3-psycopg2 python3-venv \
    && python3 -m venv --system-site-packages /opt/patroni \
    && /opt/patroni/bin/pip install --no-cache-dir 'patroni[etcd3]==4.1.6' \
    && rm -rf /var/lib/apt/lists/* /var/lib/postgresql/15
ENV PATH=/opt/patroni/bin:$PATH
COPY patroni.yml /etc/patroni/config.yml
USER 7000:7000
VOLUME /var/lib/postgresql
EXPOSE 5432/tcp 8008/tcp
ENTRYPOINT ["patroni", "/etc/patroni/config.yml"]
