package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Besides the settings log, two kinds of object give a restore rights, keys or addresses. Both are signed: see settingslog.Key.SignedName.
// A promotion has all of that in its cut, and reads neither.

// overwrittenPrefix holds a backup of a catalog while a restore overwrites it. If that is cut short, the next finds it there.
const overwrittenPrefix = "overwritten-catalogs/"

// saveOverwritten stores the present catalog, if there is one.
func (s *sources) saveOverwritten(ctx context.Context, objects store.Store) error {
	if s.present == nil || s.cut != nil {
		return nil
	}
	var signer settingslog.Key
	if n := len(s.keys); n > 0 {
		signer = s.keys[n-1]
	}
	file := s.present.forTheStore()
	key := signer.SignedName(s.present.Cluster, overwrittenPrefix+s.present.Position.String(), file)
	if err := objects.Put(ctx, key, file); err != nil {
		return fmt.Errorf("saving the catalog before it is overwritten: %w", err)
	}
	s.kept = append(s.kept, key)
	return nil
}

// addOverwritten adds the catalogs that earlier restores have saved.
func (s *sources) addOverwritten(ctx context.Context, objects store.Store, cluster string) error {
	if s.cut != nil {
		return nil
	}
	for o, err := range objects.List(ctx, overwrittenPrefix, "") {
		var file []byte
		if err == nil {
			file, err = store.ReadTwice(ctx, objects, o.Key, 0, -1) // The operator is told to delete it if it seems damaged.
		}
		if err != nil {
			return err
		}
		switch b, err := Parse(file); {
		case err != nil:
			return fmt.Errorf("%s: %w; delete that object to do without it", o.Key, err)
		case b.Cluster != cluster:
		case !settingslog.HasSignedName(s.keys, cluster, o.Key, file):
			return fmt.Errorf("nothing has been changed: %s holds a catalog with tokens, and the secret has not signed it. If a restore of yours was cut short, "+
				"finish it with the same release and the same secret. Otherwise delete that object", o.Key)
		default:
			s.all, s.kept = append(s.all, b), append(s.kept, o.Key)
		}
	}
	return nil
}

// followPackMoves brings the list of pack stores in all up to date.
// An unsigned list counts only if it has no new address, or if the operator has said where the stores are.
func (s *sources) followPackMoves(ctx context.Context, objects store.Store, all *catalog.Contents, o Options) error {
	if s.cut != nil {
		return nil
	}
	list, note := all.Settings[table.PackStoresSetting], ""
	trusted := list
	for move, err := range objects.List(ctx, table.PackMovesPrefix, table.PackMovesPrefix+s.newest().position().String()) {
		if note = move.Key; err == nil {
			list, err = objects.Get(ctx, note, 0, -1)
		}
		if err == nil && !settingslog.HasSignedName(s.keys, all.Cluster, note, list) { // The damage may have happened on the way.
			list, err = store.ReadTwice(ctx, objects, note, 0, -1)
		}
		if err != nil {
			return err
		}
		if settingslog.HasSignedName(s.keys, all.Cluster, note, list) {
			trusted = list
		}
		moved, _ := table.ParsePosition(strings.TrimPrefix(note, table.PackMovesPrefix))
		all.Epoch = max(all.Epoch, moved.Epoch)
	}
	// A list that is damaged has no addresses, and Options.PackStores refuses it.
	last, _ := packs.ParseList(string(list))
	known, _ := packs.ParseList(string(trusted))
	if len(last) > 0 && !slices.Equal(last.URLs(), known.URLs()) && !o.NamesPackStores {
		return fmt.Errorf("nothing has been changed: the secret has not signed %s, which puts the pack stores at %q. An earlier release may have stored it, or nodes with another secret. "+
			"If those are yours, give them as --pack-stores. If the cluster has none, delete that object", note, strings.Join(last.URLs(), ","))
	}
	all.Settings[table.PackStoresSetting] = list
	return nil
}
