# Build from the repository root: docker build -f deploy/Dockerfile -t veclog .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build && mkdir /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/bin/veclog /usr/local/bin/
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
# /data is the only writable directory.
ENV VECLOG_DATA_DIR=/data TMPDIR=/data
VOLUME /data
ENTRYPOINT ["/usr/local/bin/veclog"]
