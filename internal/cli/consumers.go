package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/client"
)

// Consumers lists the consumer groups.
func (s *Session) Consumers(ctx context.Context) error {
	groups, err := s.Client.Consumers(ctx)
	if err != nil {
		return err
	}
	return s.show(map[string]any{"groups": groups}, func() error { return s.printGroups(groups) })
}

func (s *Session) printGroups(groups []client.ConsumerGroup) error {
	return printGrid(s.Out, groups, func(g client.ConsumerGroup) []string {
		return []string{g.Name, g.State, fmt.Sprint(len(g.Members)), fmt.Sprint(len(g.Positions)), fmt.Sprint(g.LagRows)}
	}, "GROUP", "STATE", "MEMBERS", "POSITIONS", "ROWS BEHIND")
}

// ConsumerGroup shows one group's members and positions.
func (s *Session) ConsumerGroup(ctx context.Context, name string) error {
	groups, err := s.Client.Consumers(ctx)
	if err != nil {
		return err
	}
	if groups = slices.DeleteFunc(groups, func(g client.ConsumerGroup) bool { return g.Name != name }); len(groups) == 0 {
		return fmt.Errorf("there is no consumer group %q whose topics this token may read; turntable consumers lists them", name)
	}
	return s.show(groups[0], func() error {
		if err := s.printGroups(groups); err != nil {
			return err
		}
		fmt.Fprintln(s.Out)
		if err := printGrid(s.Out, groups[0].Members, memberCells, "MEMBER", "HOST", "PARTITIONS"); err != nil {
			return err
		}
		fmt.Fprintln(s.Out)
		return printGrid(s.Out, groups[0].Positions, positionCells, "TOPIC", "PARTITION", "OFFSET", "ROWS BEHIND")
	})
}

func memberCells(m client.Consumer) []string {
	partitions := 0
	for _, some := range m.Partitions {
		partitions += len(some)
	}
	return []string{m.ID, m.Host, fmt.Sprint(partitions)}
}

func positionCells(p client.ConsumerPosition) []string {
	lag := "no table"
	if p.LagRows != nil {
		lag = fmt.Sprint(*p.LagRows)
	}
	return []string{p.Topic, fmt.Sprint(p.Partition), fmt.Sprint(p.Offset), lag}
}
