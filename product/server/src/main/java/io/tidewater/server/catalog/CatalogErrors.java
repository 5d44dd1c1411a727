package io.tidewater.server.catalog;

import io.tidewater.api.wire.Reply;
import io.tidewater.server.http.Answer;

/** Failures as the Iceberg REST specification writes them. Java readers choose their exception by the type. */
final class CatalogErrors {
    record Model(String message, String type, int code) {}

    record Body(Model error) {}

    private CatalogErrors() {}

    static Answer of(Reply.Failure failure) {
        String message = failure.message();
        return switch (failure.code()) {
            case NO_SUCH_TABLE -> of(404, "NoSuchTableException", message);
            case UNAUTHENTICATED -> of(401, "NotAuthorizedException", message);
            case FORBIDDEN -> of(403, "ForbiddenException", message);
            default ->
                switch (failure.code().remedy()) {
                    case FIX_REQUEST -> of(400, "BadRequestException", message);
                    case WAIT, FIND_OWNER -> of(503, "ServiceUnavailableException", message);
                    case CALL_OPERATOR -> of(500, "InternalServerError", message);
                };
        };
    }

    static Answer noSuchNamespace(String namespace) {
        return of(404, "NoSuchNamespaceException", "no table has the namespace \"" + namespace + '"');
    }

    static Answer of(int status, String type, String message) {
        return Answer.json(status, new Body(new Model(message, type, status)));
    }
}
