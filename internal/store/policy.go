package store

import (
	"slices"
	"strings"
	"time"
)

// The actions of S3 that a Policy can allow.
const (
	ActionGet    = "s3:GetObject"
	ActionPut    = "s3:PutObject"
	ActionAbort  = "s3:AbortMultipartUpload"
	ActionDelete = "s3:DeleteObject"
	ActionList   = "s3:ListBucket"
)

const arnPrefix = "arn:aws:s3:::"

// Access is what some keys may do, as prefixes of objects' keys in which * stands for any text.
// Whoever may write under a prefix may also read and delete there.
// Stray has patterns of whole keys that may be written and deleted outside those prefixes.
type Access struct {
	Read, Write, Stray []string
	// Unlisted keeps the names under Read secret, so that an object there can be read or replaced only by one who has been told its name.
	Unlisted bool
	// Holder, if set, is the name by which the keys can be revoked. See Vendor.Revoke. Array, if set, is a second such name,
	// which the holder shares with the tokens that were made with it.
	Holder, Array string
	// Until, if set, is when the holder's token expires.
	Until time.Time
}

// Policy is the part of Amazon's policy language that says an Access. The bundled store enforces
// the very document that Amazon would be sent.
type Policy struct {
	Version   string
	Statement []Statement
}

// Allow is the only effect that a Statement can have.
const Allow = "Allow"

// Statement is one rule of a Policy.
type Statement struct {
	Effect           string
	Action, Resource []string
	Condition        *listCondition `json:",omitempty"`
}

type listCondition struct {
	StringLike struct {
		Prefix []string `json:"s3:prefix"`
	}
}

// Policy returns the policy for a cluster whose keys, in bucket, all start with root.
func (a Access) Policy(bucket, root string) Policy { return a.policyFor(arnPrefix+bucket, root) }

func (a Access) policyFor(bucketARN, root string) Policy {
	patterns := func(start string, prefixes []string) (all []string) {
		for _, prefix := range prefixes {
			all = append(all, start+root+prefix+"*")
		}
		return all
	}
	readable, objects := slices.Concat(a.Read, a.Write), bucketARN+"/"
	var listable listCondition
	if listable.StringLike.Prefix = patterns("", readable); a.Unlisted {
		listable.StringLike.Prefix = patterns("", a.Write)
	}
	p := Policy{Version: "2012-10-17", Statement: []Statement{{Allow, []string{ActionGet}, patterns(objects, readable), nil}}}
	if len(listable.StringLike.Prefix) > 0 {
		p.Statement = append(p.Statement, Statement{Allow, []string{ActionList}, []string{bucketARN}, &listable})
	}
	writable := patterns(objects, a.Write)
	for _, pattern := range a.Stray {
		writable = append(writable, objects+root+pattern)
	}
	if len(writable) > 0 {
		p.Statement = append(p.Statement, Statement{Allow, []string{ActionPut, ActionAbort, ActionDelete}, writable, nil})
	}
	return p
}

// Allows reports whether the policy allows an action on a key. The key of a listing is its prefix.
func (p *Policy) Allows(action, bucket, key string) bool {
	resource := arnPrefix + bucket
	if action != ActionList {
		resource += "/" + key
	}
	return slices.ContainsFunc(p.Statement, func(s Statement) bool {
		return s.Effect == Allow && slices.Contains(s.Action, action) && anyMatches(s.Resource, resource) &&
			(s.Condition == nil || action == ActionList && anyMatches(s.Condition.StringLike.Prefix, key))
	})
}

func anyMatches(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, text) })
}

// matches differs from path.Match in that a * passes over slashes too.
func matches(pattern, text string) bool {
	parts := strings.Split(pattern, "*")
	rest, ok := strings.CutPrefix(text, parts[0])
	if len(parts) == 1 {
		return ok && rest == ""
	}
	for _, part := range parts[1 : len(parts)-1] {
		if ok {
			_, rest, ok = strings.Cut(rest, part)
		}
	}
	return ok && strings.HasSuffix(rest, parts[len(parts)-1])
}
