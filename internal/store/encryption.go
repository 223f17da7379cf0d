package store

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
)

// icebergEncryptions has S3's kinds of server-side encryption, with Iceberg's names for them.
var icebergEncryptions = map[string]string{"AES256": "s3", "aws:kms": "kms", "aws:kms:dsse": "dsse-kms"}

// encryption is what uploads ask for, because a bucket's policy demands it. With none, the bucket's default applies.
type encryption struct{ kind, key string }

func parseEncryption(rawQuery string) (encryption, error) {
	query, err := url.ParseQuery(rawQuery)
	e := encryption{query.Get("sse"), query.Get("kms-key")}
	query.Del("sse")
	query.Del("kms-key")
	unknownKind, needlessKey := e.kind != "" && icebergEncryptions[e.kind] == "", e.key != "" && !e.usesKMS()
	if err != nil || len(query) > 0 || unknownKind || needlessKey {
		return e, errors.New("the store's URL may end only in ?sse=AES256, or in ?sse=aws:kms or ?sse=aws:kms:dsse with an optional &kms-key=ARN")
	}
	return e, nil
}

func (e encryption) usesKMS() bool { return strings.HasPrefix(e.kind, "aws:kms") }

// addTo is for a PUT of a whole object, and for the start of a multipart upload. S3 refuses these headers on a part.
func (e encryption) addTo(header http.Header) http.Header {
	if e.kind != "" {
		header.Set("X-Amz-Server-Side-Encryption", e.kind)
	}
	if e.key != "" {
		header.Set("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", e.key)
	}
	return header
}

// EncryptionSettings returns the properties that make an Iceberg engine ask for the same encryption as this client.
func (s *S3) EncryptionSettings() map[string]string {
	settings := map[string]string{}
	if s.encryption.kind != "" {
		settings["s3.sse.type"] = icebergEncryptions[s.encryption.kind]
	}
	if s.encryption.key != "" {
		settings["s3.sse.key"] = s.encryption.key
	}
	return settings
}

// kmsStatement lets a session keep what rights to KMS its role has, but only for S3's use.
func kmsStatement(a Access) any {
	actions := []string{"kms:Decrypt"}
	if len(a.Write)+len(a.Stray) > 0 {
		actions = append(actions, "kms:GenerateDataKey")
	}
	return map[string]any{
		"Effect": Allow, "Action": actions, "Resource": "*",
		"Condition": map[string]any{"StringLike": map[string]string{"kms:ViaService": "s3.*"}},
	}
}
