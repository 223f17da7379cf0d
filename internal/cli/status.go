package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
)

type nodeStatus struct {
	client.Node
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
}

// Status lists the members, and asks each whether it takes writes.
func (s *Session) Status(ctx context.Context) error {
	cluster, err := s.Client.Cluster(ctx)
	if err != nil {
		return err
	}
	nodes := make([]nodeStatus, len(cluster.Nodes))
	var asking errgroup.Group
	asking.SetLimit(64)
	for i, node := range cluster.Nodes {
		asking.Go(func() error {
			reason := s.whyNotReady(ctx, node.URL)
			nodes[i] = nodeStatus{Node: node, Ready: reason == "", Reason: reason}
			return ctx.Err()
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return s.show(map[string]any{"view": cluster.View, "format": cluster.Format, "nodes": nodes}, func() error {
		fmt.Fprintf(s.Out, "%s in view %d, at format %d%s\n\n", count(int64(len(nodes)), "node"), cluster.View, cluster.Format, upgradeNote(cluster))
		zoned := slices.ContainsFunc(cluster.Nodes, func(n client.Node) bool { return n.Zone != "" })
		line := func(name, zone string, rest ...string) []string {
			if zoned {
				return append([]string{name, zone}, rest...)
			}
			return append([]string{name}, rest...)
		}
		return printGrid(s.Out, nodes, func(n nodeStatus) []string {
			return line(n.Name, cmp.Or(n.Zone, "-"), strconv.FormatUint(n.Incarnation, 10), fmt.Sprint(n.NewestFormat), n.URL, cmp.Or(n.Reason, "ready"))
		}, line("NODE", "ZONE", "INCARNATION", "NEWEST FORMAT", "URL", "STATE")...)
	})
}

// upgradeNote says how far an upgrade has come, if one is under way.
func upgradeNote(cluster client.Cluster) string {
	newer := 0
	for _, node := range cluster.Nodes {
		if node.NewestFormat > cluster.Format {
			newer++
		}
	}
	switch newer {
	case 0:
		return ""
	case len(cluster.Nodes):
		return "; all run a newer release, whose format `turntable finish-upgrade` turns on"
	}
	return fmt.Sprintf("; a newer release runs on %d of them", newer)
}

// FinishUpgrade raises the cluster's format to the newest that its nodes have.
func (s *Session) FinishUpgrade(ctx context.Context) error {
	cluster, err := s.Client.FinishUpgrade(ctx)
	if err != nil {
		return err
	}
	return s.show(cluster, func() error {
		_, err := fmt.Fprintf(s.Out, "the cluster is at format %d\n", cluster.Format)
		return err
	})
}

// ShowGroups prints the number of groups in a node's answer.
func (s *Session) ShowGroups(cluster client.Cluster, err error) error {
	if err != nil {
		return err
	}
	return s.show(map[string]int{"groups": cluster.Groups}, func() error {
		_, err := fmt.Fprintf(s.Out, "the cluster has %s\n", count(int64(cluster.Groups), "group"))
		return err
	})
}

func (s *Session) whyNotReady(ctx context.Context, url string) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err.Error()
	}
	response, err := s.config.HTTPClient.Do(request)
	if err != nil {
		return "can't be reached from here"
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ""
	}
	var refusal client.Error
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&refusal) // else the status will do
	return cmp.Or(refusal.Detail, response.Status)
}
