package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/client"
)

// SetTopic defines or changes one.
func (s *Session) SetTopic(ctx context.Context, t client.Topic) error {
	t, err := s.Client.SetTopic(ctx, t)
	if err != nil {
		return err
	}
	return s.show(t, func() error {
		_, err := fmt.Fprintf(s.Out, "Topic %s leads to the table %s.\n", t.Name, t.Table)
		return err
	})
}

// Topics lists them.
func (s *Session) Topics(ctx context.Context) error {
	topics, err := s.Client.Topics(ctx)
	if err != nil {
		return err
	}
	return s.show(map[string]any{"topics": topics}, func() error {
		return printGrid(s.Out, topics, func(t client.Topic) []string {
			return []string{t.Name, t.Table, strconv.FormatBool(t.Evolve), settingsOf(t)}
		}, "TOPIC", "TABLE", "EVOLVE", "SETTINGS")
	})
}

// settingsOf has the spelling of a topic's keys, or what Kafka's tools have set.
func settingsOf(t client.Topic) (text string) {
	if t.Keys != "" {
		text = "keys=" + t.Keys
	}
	if t.Partitions > 0 {
		text = fmt.Sprint("partitions=", t.Partitions)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Config)) {
		text += " " + name + "=" + t.Config[name]
	}
	return text
}

// DeleteTopic deletes one.
func (s *Session) DeleteTopic(ctx context.Context, name string) error {
	if err := s.Client.DeleteTopic(ctx, name); err != nil {
		return err
	}
	return s.show(map[string]string{"deleted": name}, func() error {
		_, err := fmt.Fprintf(s.Out, "Deleted the topic %s. Its table keeps its rows.\n", name)
		return err
	})
}
