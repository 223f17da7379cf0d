# From the repository's root: docker build -f deploy/Dockerfile -t turntable .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /turntable ./cmd/turntable && mkdir /data

# This base has the root certificates that S3 needs, a user who is not root, and no shell.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /turntable /usr/local/bin/turntable
COPY --from=build --chown=65532:65532 /data /data
WORKDIR /data
ENTRYPOINT ["turntable"]
CMD ["--help"]
