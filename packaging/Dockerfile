# Makes an image from the tarball that scripts/package writes. See docs/operations.md.
FROM eclipse-temurin:25-jdk

ADD tidewater-*.tar.gz /opt/
# The start-up caches hold only for the JDK that made them.
RUN ln -s /opt/tidewater-*/tidewater /usr/local/bin/tidewater && /opt/tidewater-*/scripts/make-caches /opt/tidewater-*/lib

USER 10001
EXPOSE 7400
ENTRYPOINT ["tidewater"]
CMD ["node"]
