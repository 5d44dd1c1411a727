package io.tidewater.store;

/** What a cloud calls the permissions that each kind of request needs, for the refusal of a process that lacks one. */
public record Rights(String read, String write, String list, String delete) {
    public static final Rights S3 = new Rights(
            "s3:GetObject, and s3:ListBucket to learn that a key is missing",
            "s3:PutObject",
            "s3:ListBucket",
            "s3:DeleteObject");

    public static Rights allBy(String one) {
        return new Rights(one, one, one, one);
    }
}
