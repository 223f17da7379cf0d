package alter

import (
	"context"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// checkManaged refuses the changes that would part a managed topic from its table, whoever asks for them. See table/managed.go.
func (a Alterer) checkManaged(ctx context.Context, before, after *table.Root, change *table.Change) error {
	if !table.IsManaged(before.Name) {
		if table.IsManaged(after.Name) {
			return table.ErrManagedName
		}
		return nil
	}
	onlyAnnotates := change.Kind == table.EditTable && len(change.Edit.Steps) == 0
	switch {
	case onlyAnnotates, change.Kind == table.EraseTable, change.Kind == table.UndropTable && after.Name == before.Name:
		return nil
	case change.Kind != table.DropTable && change.Kind != table.SetRetention:
		return table.Invalidf("%s has the records of a topic that Kafka's tools manage, so its name and its columns can't change", before.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	all, err := a.Catalog.Topics(ctx, new(catalog.Topics))
	if err != nil {
		return err
	}
	switch topic, managed := all.Managing(before.Name); {
	case topic == "":
	case change.Kind == table.DropTable:
		return table.Invalidf("%s has the records of the topic %s. Delete that topic first", before.Name, topic)
	case change.Retention.Keep != managed.Keep():
		return table.Invalidf("the retention of %s follows retention.ms and cleanup.policy of the topic %s. Change those with kafka-configs", before.Name, topic)
	}
	return nil
}
