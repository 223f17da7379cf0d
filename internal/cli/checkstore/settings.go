package checkstore

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
)

// This file looks at the bucket's settings. They only give warnings, since their effects take days to show.

const unseen = "not known: the store does not show it to these keys"

// setting decodes one into a struct that names its root element. It leaves that empty if the bucket has none, and is false if the store does not say.
func (t *trial) setting(ctx context.Context, name string, into any) (known bool) {
	if t.s.IsBundled() {
		return true
	}
	_, body, err := t.s.Send(ctx, store.Probe{Method: http.MethodGet, Query: name + "="})
	return store.StatusOf(err) == http.StatusNotFound || err == nil && xml.Unmarshal(body, into) == nil
}

func noneOrUnseen(known bool) string {
	if known {
		return "none"
	}
	return unseen
}

func (t *trial) versioning(ctx context.Context) (string, error) {
	var v struct {
		XMLName xml.Name `xml:"VersioningConfiguration"`
		Status  string
	}
	known, id := t.setting(ctx, "versioning", &v), t.answer.Get("X-Amz-Version-Id")
	if hasVersions := id != "" && id != "null"; hasVersions || v.Status == "Enabled" || v.Status == "Suspended" {
		return "", warnf("the bucket keeps old versions, which cost money and are out of erasure's reach. " +
			"Give the nodes s3:ListBucketVersions and s3:DeleteObjectVersion, and add a lifecycle rule with NoncurrentVersionExpiration")
	}
	return noneOrUnseen(known), nil
}

func (t *trial) objectLock(ctx context.Context) (string, error) {
	var lock struct {
		XMLName xml.Name `xml:"ObjectLockConfiguration"`
		Mode    string   `xml:"Rule>DefaultRetention>Mode"`
	}
	known := t.setting(ctx, "object-lock", &lock)
	if lock.Mode != "" {
		return "", warnf("new objects are locked, so neither garbage collection nor erasure can remove their versions, and those of this check stay too")
	}
	return noneOrUnseen(known), nil
}

// lifecycleRule has what can take objects away from the nodes.
type lifecycleRule struct {
	ID, Status, Prefix string
	FilterPrefix       string `xml:"Filter>Prefix"`
	AndPrefix          string `xml:"Filter>And>Prefix"`
	Expiration         struct {
		Days int
		Date string
	}
	Classes []string `xml:"Transition>StorageClass"`
}

func (t *trial) lifecycle(ctx context.Context) (string, error) {
	var rules struct {
		XMLName xml.Name `xml:"LifecycleConfiguration"`
		Rule    []lifecycleRule
	}
	if !t.setting(ctx, "lifecycle", &rules) {
		return unseen + ". Make sure that no rule expires the cluster's objects", nil
	}
	var harms []string
	for _, r := range rules.Rule {
		prefix := r.Prefix + r.FilterPrefix + r.AndPrefix // A rule has one of them at most.
		switch overlaps := strings.HasPrefix(prefix, t.s.Prefix()) || strings.HasPrefix(t.s.Prefix(), prefix); {
		case r.Status != "Enabled" || !overlaps:
		case r.Expiration.Days > 0 || r.Expiration.Date != "":
			harms = append(harms, fmt.Sprintf("the rule %q expires objects under %q, and a table's rows would be LOST with them", r.ID, prefix))
		case len(r.Classes) > 0:
			harms = append(harms, fmt.Sprintf("the rule %q moves objects under %q to %q, where nodes must still be able to read them at once", r.ID, prefix, r.Classes))
		}
	}
	if len(harms) > 0 {
		return "", warnf("%s", strings.Join(harms, "; "))
	}
	return "none expires or moves the cluster's objects", nil
}

// S3's protocol shows neither of the next two, so they go by who has answered.

func (t *trial) softDelete(context.Context) (string, error) {
	if t.answer.Get("X-Guploader-Uploadid") != "" || t.answer.Get("X-Goog-Generation") != "" || strings.HasSuffix(t.s.Endpoint(), "storage.googleapis.com") {
		return "", warnf("Google's buckets keep deleted objects for seven days by default. That would be every pack, billed and out of erasure's reach, so turn soft delete off")
	}
	return noneOrUnseen(t.s.IsBundled() || t.s.IsAmazon()), nil
}

func (t *trial) regions(context.Context) (string, error) {
	if strings.Contains(strings.ToLower(t.answer.Get("Server")+t.s.Endpoint()), "tigris") {
		return "", warnf("by default a Tigris bucket is consistent only within a region, so a node, an engine or a restore in another may miss objects")
	}
	return "not tested: all requests came from this machine", nil
}
