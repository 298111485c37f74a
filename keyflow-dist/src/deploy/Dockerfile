# From the unpacked distribution: docker build -f deploy/Dockerfile -t keyflow:0.3.1 .
# For your own job, add its jar in a derived image and set KEYFLOW_JOB_JAR and KEYFLOW_JOB_CLASS_NAME.
FROM eclipse-temurin:25-jre
COPY bin /opt/keyflow/bin
COPY conf /opt/keyflow/conf
COPY examples /opt/keyflow/examples
COPY lib /opt/keyflow/lib
COPY tools /opt/keyflow/tools
RUN /opt/keyflow/bin/keyflow train
RUN useradd --uid 10001 --create-home --home-dir /var/lib/keyflow keyflow
USER 10001
ENV KEYFLOW_NODE_DATA_DIRECTORY=/var/lib/keyflow
EXPOSE 7000-7003
ENTRYPOINT ["/opt/keyflow/bin/keyflow"]
