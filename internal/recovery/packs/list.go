package packs

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A store is known by the id object in it and not by its address, which may change, or differ
// from node to node. That object is a rollback marker for the cluster CLUSTER.NAME, so one
// listing tells a pack store of ours from an empty bucket and from any store of any other cluster.

// Member is one of the cluster's pack stores.
type Member struct {
	Name string `json:"name"` // made from the URL that it first had
	URL  string `json:"url"`
	// LackingSince is set while the store may lack packs that still need it. It is the catalog's
	// revision at which that was found, so that each such finding differs from the last.
	LackingSince int64 `json:"lacking_since,omitempty"`
	// Replacement is set from when it takes another's place until it lacks no packs.
	Replacement bool `json:"replacement,omitempty"`
	// Emptied is set from when it is found empty until every pack that is needed has two copies again.
	// An earlier release ignores it, and may drop it.
	Emptied bool `json:"emptied,omitempty"`
	// Suspect is set on all the stores while none of them has some pack that is needed. Any two may then be on old
	// disks that an operator is about to take out again. An earlier release ignores this too.
	Suspect bool `json:"suspect,omitempty"`
	// Missing is the newest such pack, by which a restore tells whether the right disks are back.
	Missing string `json:"missing,omitempty"`

	silent bool // it did not answer identify
	blank  bool // it did, and has no id object
}

// List is the cluster's pack stores as the catalog has them: three, or none.
type List []Member

// ParseList reads the catalog's setting.
func ParseList(setting string) (l List, err error) {
	if setting != "" && (json.Unmarshal([]byte(setting), &l) != nil || len(l) != Zones) {
		return nil, fmt.Errorf("the list of pack stores: %w", table.ErrMalformed)
	}
	return l, nil
}

// Setting returns what ParseList reads.
func (l List) Setting() []byte {
	if len(l) == 0 {
		return nil
	}
	b, _ := json.Marshal(l) // strings and numbers can always be encoded
	return b
}

// URLs returns each store's.
func (l List) URLs() (urls []string) {
	for _, m := range l {
		urls = append(urls, m.URL)
	}
	return urls
}

func (l List) index(name string) int {
	return slices.IndexFunc(l, func(m Member) bool { return m.Name == name })
}

func (l List) lacking() bool {
	return slices.ContainsFunc(l, func(m Member) bool { return m.LackingSince != 0 })
}

func (l List) emptied() bool { return slices.ContainsFunc(l, func(m Member) bool { return m.Emptied }) }

func (l List) suspect() bool { return slices.ContainsFunc(l, func(m Member) bool { return m.Suspect }) }

// sameForRestore compares what a restore needs to know: where the stores are, and whether they have lost a pack.
func (l List) sameForRestore(other List) bool {
	return slices.EqualFunc(l, other, func(a, b Member) bool { return a.URL == b.URL && a.Missing == b.Missing })
}

func idOf(cluster, name string) rollback.Marker {
	return rollback.Marker{Cluster: cluster + "." + name}
}

func mismatch(format string, args ...any) error {
	return fmt.Errorf("%w: %s", rollback.ErrMismatch, fmt.Sprintf(format, args...))
}

// nameIn returns the name in a store's id object, or "" if it has none.
func nameIn(ctx context.Context, s store.Store, url, cluster string) (string, error) {
	markers, err := rollback.List(ctx, s)
	if len(markers) == 0 {
		return "", err
	}
	name, ours := strings.CutPrefix(markers[0].Cluster, cluster+".")
	if !ours || len(markers) > 1 {
		return "", mismatch("%s is another cluster's store, or a main store; a pack store needs a bucket or a prefix of its own", url)
	}
	return name, nil
}

// identify returns the stores at these addresses. One that is empty or silent is taken for the
// one that was first known by its address.
func (s *Stores) identify(ctx context.Context, cluster string, urls []string) (List, error) {
	if len(urls) != 0 && len(urls) != Zones {
		return nil, mismatch("there must be %d pack stores, not %d", Zones, len(urls))
	}
	l := make(List, len(urls))
	if err := survey(ctx, len(urls), func(ctx context.Context, i int) (bool, error) {
		l[i] = Member{Name: nameFrom(urls[i]), URL: urls[i]}
		bucket, err := s.config.Open(urls[i])
		if err != nil {
			return false, mismatch("a pack store: %v", err)
		}
		defer bucket.Close()
		name, err := nameIn(ctx, bucket, urls[i], cluster)
		if l[i].silent, l[i].blank = err != nil, err == nil && name == ""; name != "" {
			l[i].Name = name
		}
		if errors.Is(err, rollback.ErrMismatch) {
			return true, err
		}
		return err == nil, nil
	}); err != nil {
		return nil, err
	}
	for i := range l { // An empty store may have the address that another first had.
		for l[i].blank && slices.ContainsFunc(l, func(m Member) bool { return !m.blank && !m.silent && m.Name == l[i].Name }) {
			l[i].Name = nameFrom(l[i].Name)
		}
	}
	for i, m := range l {
		if first := l.index(m.Name); first != i {
			return nil, sameStore(l[first].URL, m.URL)
		}
	}
	return l, nil
}

func nameFrom(s string) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(s))) }

func sameStore(a, b string) error { return mismatch("%s and %s are the same store", a, b) }

// scratchKey has the lowest position, so its object is garbage, should it stay behind, and no evidence against the catalog.
func scratchKey() string { return table.PackPrefix + table.Position{}.String() + "-" + rand.Text() }

// vet returns a list that may become the cluster's: all its stores answer, and no two addresses
// lead to one store, the main one included. Empty stores can be told apart only by writing to them.
func (s *Stores) vet(ctx context.Context, cluster string, urls []string) (List, error) {
	l, err := s.identify(ctx, cluster, urls)
	if err != nil || len(l) == 0 {
		return nil, err
	}
	key, stores := scratchKey(), []store.Store{s.config.Main}
	for _, url := range urls {
		bucket, err := s.config.Open(url)
		if err != nil {
			return nil, err
		}
		defer bucket.Close()
		if _, err := nameIn(ctx, bucket, url, cluster); err != nil {
			return nil, err
		}
		stores = append(stores, bucket)
	}
	for i, url := range append([]string{"--store"}, urls...) {
		if other, err := stores[i].Get(ctx, key, 0, -1); err == nil {
			return nil, sameStore(cmp.Or(string(other), "--store"), url)
		} else if !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
		var body []byte // The main store's is empty, since that one may be full.
		if i > 0 {
			body = []byte(url)
		}
		if err := stores[i].Put(store.WithPurpose(ctx, store.Freeing), key, body); err != nil {
			return nil, err
		}
		defer stores[i].Delete(ctx, []string{key}) //nolint:errcheck // see scratchKey
	}
	return l, nil
}
