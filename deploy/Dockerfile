# From the repository's root: docker build --file deploy/Dockerfile --tag flotilla .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
COPY testing testing
RUN cargo build --profile production --locked --package flotilla && mkdir /cache

# This image has the C library and the CA certificates, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/production/flotilla /usr/local/bin/flotilla
COPY --from=build --chown=nonroot:nonroot /cache /var/cache/flotilla
EXPOSE 8080 7070
ENTRYPOINT ["/usr/local/bin/flotilla"]
CMD ["--help"]
