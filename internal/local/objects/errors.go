package objects

import (
	"errors"
	"io"
	"net/http"

	"github.com/turntable-db/turntable/internal/local/objects/disk"
	"github.com/turntable-db/turntable/internal/store"
)

// refusal is an error under the code that S3 gives it, which is what clients act on.
type refusal struct {
	status        int
	Code, Message string
}

func (r *refusal) Error() string { return r.Code + ": " + r.Message }

var (
	errUnsigned       = &refusal{http.StatusForbidden, "AccessDenied", "Sign the request with an AWS4-HMAC-SHA256 Authorization header that covers every x-amz- header."}
	errDenied         = &refusal{http.StatusForbidden, "AccessDenied", "These keys' policy does not allow this."}
	errUnknownKey     = &refusal{http.StatusForbidden, "InvalidAccessKeyId", "This store has no such access key."}
	errExpired        = &refusal{http.StatusBadRequest, "ExpiredToken", "These temporary keys have expired; load the table again."}
	errRevoked        = &refusal{http.StatusForbidden, "AccessDenied", "The token that these keys were made for has been revoked."}
	errPolicy         = &refusal{http.StatusBadRequest, "MalformedPolicyDocument", "A session needs a policy, of statements that only allow."}
	errSignature      = &refusal{http.StatusForbidden, "SignatureDoesNotMatch", "The signature is wrong; check the secret key."}
	errSkew           = &refusal{http.StatusForbidden, "RequestTimeTooSkewed", "The request's time is too far from the store's."}
	errPayloadHash    = &refusal{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The body is not the one that was signed."}
	errDigest         = &refusal{http.StatusBadRequest, "BadDigest", "The body does not match its checksum."}
	errIncomplete     = &refusal{http.StatusBadRequest, "IncompleteBody", "The body is cut short or badly chunked."}
	errMalformedXML   = &refusal{http.StatusBadRequest, "MalformedXML", "The body is not the XML that this request takes."}
	errInvalidKey     = &refusal{http.StatusBadRequest, "InvalidArgument", "A key is 1 to 1024 bytes of UTF-8, without control characters."}
	errArgument       = &refusal{http.StatusBadRequest, "InvalidArgument", "A parameter is out of range."}
	errInvalidPart    = &refusal{http.StatusBadRequest, "InvalidPart", "A part is missing, out of order, or has another ETag."}
	errTooLarge       = &refusal{http.StatusBadRequest, "EntityTooLarge", "One request may bring 5 GiB."}
	errNoLength       = &refusal{http.StatusLengthRequired, "MissingContentLength", "Say how long the body is."}
	errNoSuchBucket   = &refusal{http.StatusNotFound, "NoSuchBucket", "This store's one bucket is named turntable."}
	errNoSuchKey      = &refusal{http.StatusNotFound, "NoSuchKey", "There is no such object."}
	errNoSuchUpload   = &refusal{http.StatusNotFound, "NoSuchUpload", "The upload was completed, aborted or never begun."}
	errPrecondition   = &refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object is not as the request's condition demands."}
	errWrongDisk      = &refusal{http.StatusPreconditionFailed, "PreconditionFailed", "This store does not hold the cluster's newest data; put the right disk back."}
	errRange          = &refusal{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range lies outside the object."}
	errNotImplemented = &refusal{http.StatusNotImplemented, "NotImplemented", "The bundled store does not have this part of S3."}
	errInternal       = &refusal{http.StatusInternalServerError, "InternalError", "The store's log says what failed."}
	errDamaged        = &refusal{http.StatusInternalServerError, store.DamagedCode, "The object is damaged on the store's disk."}
	errClosing        = &refusal{http.StatusServiceUnavailable, "ServiceUnavailable", "The store is shutting down."}
	errFull           = &refusal{http.StatusInsufficientStorage, "InsufficientStorage", "The store's disk is full."}
)

func asRefusal(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	switch {
	case errors.Is(err, disk.ErrNotFound):
		return errNoSuchKey
	case errors.Is(err, disk.ErrCondition):
		return errPrecondition
	case errors.Is(err, disk.ErrDamaged):
		return errDamaged
	case errors.Is(err, disk.ErrFull):
		return errFull
	case errors.Is(err, disk.ErrClosed):
		return errClosing
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errIncomplete
	}
	return errInternal
}
