package io.tidewater.blob.s3;

/** A refusal, with the status and code that S3 gives it. */
public final class S3Error extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    public S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    public static S3Error invalid(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    public static S3Error internal(String message) {
        return new S3Error(500, "InternalError", message);
    }

    static S3Error unsupported(String what) {
        return new S3Error(501, "NotImplemented", "The blob service does not implement " + what + ".");
    }

    static S3Error noSuchKey() {
        return new S3Error(404, "NoSuchKey", "No object has this key.");
    }

    static S3Error preconditionFailed() {
        return new S3Error(412, "PreconditionFailed", "The request's condition does not hold for the key.");
    }

    public S3Reply reply() {
        return new Xml("Error")
                .add("Code", code)
                .add("Message", String.valueOf(getMessage()))
                .reply(status);
    }
}
