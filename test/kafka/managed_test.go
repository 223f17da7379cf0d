package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	turntable "github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// managed is a topic that franz-go's admin client has made, and what each of its partitions must have.
type managed struct {
	site
	name       string
	admin      *kadm.Client
	producer   *kgo.Client
	partitions [][]*kgo.Record
}

// config takes settings of the form NAME=VALUE.
func config(settings ...string) map[string]*string {
	all := map[string]*string{}
	for _, s := range settings {
		name, value, _ := strings.Cut(s, "=")
		all[name] = &value
	}
	return all
}

func (s site) admin() *kadm.Client { return kadm.NewClient(newProducer(s.T, s.Cluster)) }

func (s site) manage(name string, partitions int32, settings ...string) *managed {
	s.Helper()
	m := &managed{site: s, name: name, admin: s.admin(), producer: newProducer(s.T, s.Cluster), partitions: make([][]*kgo.Record, partitions)}
	_, err := m.admin.CreateTopic(s.Context(), partitions, 3, config(settings...), name)
	s.must(err)
	return m
}

func (m *managed) topic() (t turntable.Topic) {
	m.must(json.Unmarshal(m.call("GET", "/v1/topics/"+m.name, ""), &t))
	return t
}

func (m *managed) path() string { return "/v1/tables/" + m.topic().Table }

func (m *managed) send(records ...*kgo.Record) {
	m.Helper()
	for _, r := range records {
		r.Topic = m.name
	}
	ctx, cancel := context.WithTimeout(m.Context(), 2*patience)
	defer cancel()
	m.must(m.producer.ProduceSync(ctx, records...).FirstErr())
	for _, r := range records {
		m.partitions[r.Partition] = append(m.partitions[r.Partition], r)
	}
}

// sendRandom sends any bytes, empty values, tombstones, and values that look like a registry's frame or like several lines of JSON.
func (m *managed) sendRandom(n int) {
	m.Helper()
	var records []*kgo.Record
	for range n {
		noise := make([]byte, rand.IntN(1<<rand.IntN(10)))
		for i := range noise {
			noise[i] = byte(rand.Uint32())
		}
		values := [][]byte{noise, noise, nil, {}, append(frame(77), noise...), []byte("{\"n\":1}\n{\"n\":2}")}
		keys := [][]byte{{}, {0xff, 0}, fmt.Append(nil, rand.IntN(3))}
		r := &kgo.Record{
			Partition: rand.Int32N(int32(len(m.partitions))), Key: keys[rand.IntN(len(keys))], Value: values[rand.IntN(len(values))],
			Timestamp: time.UnixMilli(rand.Int64N(1 << 41)),
		}
		if rand.IntN(3) == 0 {
			r.Headers = []kgo.RecordHeader{{Key: "h", Value: noise}, {Key: "h"}}
		}
		records = append(records, r)
	}
	m.send(records...)
}

func spelt(records []*kgo.Record) (lines []string) {
	for _, r := range records {
		lines = append(lines, fmt.Sprintf("%d %d %#v %#v %#v", r.Offset, r.Timestamp.UnixMilli(), r.Key, r.Value, append([]kgo.RecordHeader(nil), r.Headers...)))
	}
	return lines
}

// read returns a partition from its start to its end.
func (m *managed) read(c client, partition int32) (all []*kgo.Record, _ error) {
	for offset := c.offsetAt(m.name, partition, earliest); ; {
		answer := ask[*kmsg.FetchResponse](c, &kmsg.FetchRequest{Version: 11, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{
			Topic: m.name, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: partition, FetchOffset: offset, PartitionMaxBytes: 1 << 20}},
		}}})
		p, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, &answer.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
		if all, offset = append(all, p.Records...), next; p.Err != nil || next >= p.HighWatermark {
			return all, p.Err
		}
	}
}

func (m *managed) compare(node int) error {
	m.partitionsOf(node, m.name) // A consumer asks for metadata first, or is told to.
	c := m.connect(node)
	defer c.conn.Close()
	for partition, want := range m.partitions {
		if got, err := m.read(c, int32(partition)); err != nil || !slices.Equal(spelt(got), spelt(want)) {
			return fmt.Errorf("partition %d has %d records, and should have %d: %w\n%.2000s\n%.2000s", partition, len(got), len(want), err, fmt.Sprint(spelt(got)), fmt.Sprint(spelt(want)))
		}
	}
	return nil
}

func (m *managed) check(node int) { m.Helper(); m.must(m.compare(node)) }

// compact leaves what Kafka would in the end.
func (m *managed) compact() {
	for i, records := range m.partitions {
		last := map[string]*kgo.Record{}
		for _, r := range records {
			last[string(r.Key)] = r
		}
		m.partitions[i] = slices.DeleteFunc(records, func(r *kgo.Record) bool { return last[string(r.Key)] != r || r.Value == nil })
	}
}

func (m *managed) awaitCheckpoint() {
	m.awaitBody(m.path()+"/versions", func(history string) bool {
		return strings.LastIndex(history, `"checkpoint"`) > max(strings.LastIndex(history, `"expire"`), strings.LastIndex(history, `"append"`))
	})
}

// own returns a topic's settings that are not at their defaults.
func (s site) own(topic string) (settings []string) {
	s.Helper()
	all, err := s.admin().DescribeTopicConfigs(s.Context(), topic)
	s.must(err)
	s.must(all[0].Err)
	for _, c := range all[0].Configs {
		if c.Source == kmsg.ConfigSourceDynamicTopicConfig {
			settings = append(settings, c.Key+"="+*c.Value)
		}
	}
	return settings
}

func (m *managed) expectSettings(partitions int, want ...string) {
	m.Helper()
	if got, n := m.own(m.name), m.partitionsOf(0, m.name); !slices.Equal(got, want) || n != partitions {
		m.Fatalf("the topic has %d partitions and %v, not %d and %v", n, got, partitions, want)
	}
}

func (s site) alter(topic string, op kadm.IncrementalOp, setting string) error {
	name, value, _ := strings.Cut(setting, "=")
	answers, err := s.admin().AlterTopicConfigs(s.Context(), []kadm.AlterConfig{{Op: op, Name: name, Value: &value}}, topic)
	s.must(err)
	return answers[0].Err
}

func (s site) purge(topic string, partition int32, offset int64) (int64, error) {
	answers, err := s.admin().DeleteRecords(s.Context(), kadm.Offsets{topic: {partition: {Topic: topic, Partition: partition, At: offset}}})
	s.must(err)
	return answers[topic][partition].LowWatermark, answers[topic][partition].Err
}

func TestAManagedTopicKeepsEveryByteThoughItGrowsAndNodesAreKilled(t *testing.T) {
	for _, policy := range []string{"cleanup.policy=delete", "cleanup.policy=compact"} {
		t.Run(policy, func(t *testing.T) {
			s := start(t, 3, "TURNTABLE_EPOCH_LENGTH=1s", "TURNTABLE_SCHEMA_REGISTRY=http://127.0.0.1:1")
			m := s.manage("Depot.scans-v1", 3, policy)
			m.sendRandom(300)
			s.connect(1).expectRefusal(m.name, 3, 0, kerr.UnknownTopicOrPartition)
			outside := to(m.name, batch(-1, -1, -1, 1))
			outside.Partition = 3
			s.connect(1).send(outside).expect([]*kerr.Error{kerr.UnknownTopicOrPartition})
			s.Kill("node-3")
			grown, err := m.admin.UpdatePartitions(t.Context(), 64, m.name)
			s.must(cmp.Or(err, grown.Error()))
			m.partitions, m.producer = append(m.partitions, make([][]*kgo.Record, 61)...), newProducer(t, s.Cluster)
			m.sendRandom(2000)
			m.check(1)
			s.must(s.connect(1).sendCommit(outsider("g").commitOf(m.name, 63, m.partitions[63][1].Offset, "")))
			if lag, want := s.groupsOf(s.Info().Token)[0].LagRows, len(m.partitions[63])-1; lag != int64(want) {
				t.Errorf("the lag is %d, not %d", lag, want)
			}
			m.awaitCheckpoint()
			s.Restart("node-3")
			s.AwaitReady(patience, "node-3")
			m.check(2)
			m.expectSettings(64, policy)
		})
	}
}

func TestWhatCannotBeHonouredIsRefusedAndChangesNothing(t *testing.T) {
	s := start(t, 1)
	m, ctx := s.manage("m", 1, "segment.bytes=52428800", "max.message.bytes=200"), t.Context()
	for _, setting := range []string{
		"retention.bytes=1000", "message.timestamp.type=LogAppendTime", "no.such=1", "retention.ms=soon", "retention.ms=-2", "cleanup.policy=keep", "cleanup.policy=",
		"max.message.bytes=2000000000", "message.timestamp.after.max.ms=1", "max.compaction.lag.ms=1000", "delete.retention.ms=9999999999", "min.compaction.lag.ms=9999999999",
	} {
		name, _, _ := strings.Cut(setting, "=")
		if answer, err := m.admin.CreateTopic(ctx, 1, 1, config("cleanup.policy=compact", setting), "n"); !errors.Is(err, kerr.InvalidConfig) || !strings.Contains(answer.ErrMessage, name) {
			t.Errorf("%s got %v: %s", setting, err, answer.ErrMessage)
		}
	}
	create := func(name string, partitions int32, replicas int16) error {
		_, err := m.admin.CreateTopic(ctx, partitions, replicas, nil, name)
		return err
	}
	grow := func(name string, partitions int) error {
		answers, err := m.admin.UpdatePartitions(ctx, partitions, name)
		return cmp.Or(err, answers.Error())
	}
	drop := func(name string) error { _, err := m.admin.DeleteTopic(ctx, name); return err }
	s.lead("led", "t")
	_, purged := s.purge("t", 0, 0)
	for i, c := range []struct{ got, want error }{
		{create("m", 1, 1), kerr.TopicAlreadyExists}, {create("t", 1, 1), kerr.TopicAlreadyExists}, {create("led", 1, 1), kerr.TopicAlreadyExists},
		{create("n", 0, 1), kerr.InvalidPartitions}, {create("n", 65, 1), kerr.InvalidPartitions}, {create("n", 1, 0), kerr.InvalidReplicationFactor},
		{create("a b", 1, 1), kerr.InvalidTopicException}, {create(m.topic().Table, 1, 1), kerr.InvalidTopicException},
		{grow("m", 1), kerr.InvalidPartitions}, {grow("m", 65), kerr.InvalidPartitions}, {grow("t", 20), kerr.InvalidPartitions}, {grow("n", 2), kerr.UnknownTopicOrPartition},
		{drop("t"), kerr.PolicyViolation}, {drop("led"), kerr.PolicyViolation}, {drop("n"), kerr.UnknownTopicOrPartition}, {drop(m.topic().Table), kerr.UnknownTopicOrPartition},
		{s.alter("m", kadm.AppendConfig, "cleanup.policy=compact"), kerr.InvalidConfig}, {s.alter("m", kadm.AppendConfig, "retention.ms=1"), kerr.InvalidConfig},
		{s.alter("t", kadm.SetConfig, "retention.ms=1"), kerr.PolicyViolation}, {purged, kerr.PolicyViolation},
		{m.producer.ProduceSync(ctx, &kgo.Record{Topic: "m", Value: []byte(fmt.Sprint(rand.Perm(200)))}).FirstErr(), kerr.MessageTooLarge},
		{s.manage("c", 1, "cleanup.policy=compact").producer.ProduceSync(ctx, &kgo.Record{Topic: "c", Value: []byte{1}}).FirstErr(), kerr.InvalidRecord},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("request %d got %v, not %v", i, c.got, c.want)
		}
	}
	checked, err := m.admin.ValidateCreateTopics(ctx, -1, -1, nil, "n")
	s.must(cmp.Or(err, checked.Error()))

	var limited struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "limited", "right": "admin", "tables": ["`+m.topic().Table+`"]}`), &limited))
	for _, token := range []string{limited.Token, s.newToken("writer", "write")} {
		c := s.connectAs(0, token)
		s.expectError(kerr.ErrorForCode(ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{"m"}}).Topics[0].ErrorCode), kerr.TopicAuthorizationFailed)
	}
	s.connectAs(0, limited.Token).send(to("m", batch(-1, -1, -1, 1))).expect(ok)
	others := ask[*kmsg.DescribeConfigsResponse](s.connectAs(0, limited.Token), &kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: 2, ResourceName: "c"}}})
	s.expectError(kerr.ErrorForCode(others.Resources[0].ErrorCode), kerr.TopicAuthorizationFailed)

	m.expectSettings(1, "max.message.bytes=200", "segment.bytes=52428800")
	if all, err := s.admin().ListTopics(ctx); err != nil || !slices.Equal(all.Names(), []string{"c", "led", "m", "t"}) {
		t.Errorf("the topics are %v: %v", all.Names(), err)
	}
	replaced, err := m.admin.AlterTopicConfigsState(ctx, []kadm.AlterConfig{{Name: "segment.ms", Value: new("5000")}}, "m")
	s.must(cmp.Or(err, replaced[0].Err))
	m.expectSettings(1, "segment.ms=5000")
}

func TestOtherDoorsReadAManagedTableAndDeleteItsRowsButCannotChangeIt(t *testing.T) {
	s := start(t, 1)
	m := s.manage("m", 40, "cleanup.policy=compact,delete", "retention.ms=3600000")
	kept, gone := &kgo.Record{Partition: 39, Key: []byte("a"), Value: []byte("1")}, &kgo.Record{Partition: 39, Key: []byte("b"), Value: []byte("2")}
	m.send(kept, gone)
	admin, name, reserved := s.Caller("node-1", patience), m.topic().Table, table.ManagedRoot("other", false).Name
	engines := "/iceberg/v1/namespaces/" + strings.Replace(name, ".", "/tables/", 1)
	admin.Expect(t, http.StatusOK, "GET", engines, "")
	admin.Expect(t, http.StatusForbidden, "POST", engines, `{"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}`)
	admin.Expect(t, http.StatusForbidden, "POST", m.path()+"/rows", `{"kafka_partition": 1, "kafka_key": "YQ=="}`)
	for _, q := range [][3]string{
		{"PATCH", m.path(), `{"name": "other"}`}, {"DELETE", m.path(), ""}, {"PATCH", "/v1/tables/t", `{"name": "` + reserved + `"}`},
		{"POST", m.path() + "/columns", `{"name": "x", "type": "int"}`}, {"DELETE", m.path() + "/columns/_turntable_value", ""},
		{"PATCH", m.path() + "/columns/kafka_key", `{"name": "x"}`}, {"PATCH", m.path(), `{"retention": null}`},
		{"PUT", "/v1/tables/" + reserved, `{"columns": [{"name": "n", "type": "long"}]}`},
		{"PUT", "/v1/topics/m", `{"table": "t"}`}, {"PUT", "/v1/topics/second", `{"table": "` + name + `"}`}, {"PUT", "/v1/topics/m", `{"table": "` + name + `", "partitions": 41}`},
	} {
		admin.Expect(t, http.StatusBadRequest, q[0], q[1], q[2])
	}
	s.connect(0).send(to(name, batch(-1, -1, -1, 1))).expect([]*kerr.Error{kerr.UnknownTopicOrPartition})
	s.call("PUT", "/v1/topics/m", string(s.call("GET", "/v1/topics/m", "")))
	s.call("DELETE", m.path()+"/rows?where=kafka_key.eq.Yg==", "")
	s.expectText(m.path()+"/rows?columns=kafka_partition,_turntable_value", `{"kafka_partition":39,"_turntable_value":"MQ=="}`)
	got, err := m.read(s.connect(0), 39)
	if s.must(err); len(got) != 2 || got[0].Offset != kept.Offset || string(got[1].Key) != "b" || got[1].Value != nil {
		t.Errorf("after the delete, a consumer gets %v", spelt(got))
	}
}

func TestADeletedTopicComesBackEmptyAndItsOldOneOnlyIfAsked(t *testing.T) {
	for _, name := range []string{"plain", "not-a-table"} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 2)
			old := s.manage(name, 20)
			old.sendRandom(100)
			path, definition := old.path(), string(s.call("GET", "/v1/topics/"+name, ""))
			s.call("DELETE", "/v1/topics/"+name, "")
			_, err := old.admin.CreateTopic(t.Context(), 1, 1, nil, name)
			s.expectError(err, kerr.InvalidRequest)
			s.call("PUT", "/v1/topics/"+name, definition)
			old.check(1)

			_, err = old.admin.DeleteTopic(t.Context(), name)
			s.must(err)
			s.Caller("node-1", patience).Expect(t, http.StatusNotFound, "GET", path, "")
			if n := s.partitionsOf(1, name); n != 0 {
				t.Fatalf("the deleted topic has %d partitions", n)
			}
			s.connect(1).expectRefusal(name, 0, 0, kerr.UnknownTopicOrPartition)
			s.call("POST", path+"/undrop", "{}")
			s.call("PUT", "/v1/topics/"+name, definition)
			old.check(1)

			_, err = old.admin.DeleteTopic(t.Context(), name)
			s.must(err)
			m := s.manage(name, 2)
			m.check(1)
			m.sendRandom(40)
			m.check(1)
			if first := min(m.partitions[0][0].Offset, m.partitions[1][0].Offset); m.path() != path || first < 100 {
				t.Errorf("the new topic has the table %s and the offset %d", m.path(), first)
			}
			at := m.partitions[1][2].Offset
			if start, err := s.purge(name, 1, at); err != nil || start != at || s.connect(1).offsetAt(name, 1, earliest) != at {
				t.Errorf("the partition starts at %d, not %d: %v", start, at, err)
			}
			m.partitions[1] = m.partitions[1][2:]
			m.check(1)
		})
	}
}

func TestAnotherNodeFinishesADeletionAndMendsARule(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	// The rule is mended at the owner's next look for expired rows, and those are a 32nd of the retention apart.
	deleted, lengthened := s.manage("deleted-topic", 1), s.manage("lengthened", 1, "retention.ms=60000")
	path := deleted.path()
	direct, err := catalog.Open(catalog.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()})
	s.must(err)
	defer direct.Close()
	all, err := direct.Topics(t.Context(), new(catalog.Topics))
	s.must(err)
	// This is what nodes leave that die after storing each change.
	first, second := all.ByName[deleted.name], all.ByName[lengthened.name]
	first.Table, first.Leaving, first.Managed.Drops, second.Managed.Config = "", first.Table, true, nil
	for name, topic := range map[string]catalog.Topic{deleted.name: first, lengthened.name: second} {
		if stored, err := direct.SwapTopic(t.Context(), name, topic, nil); !stored {
			t.Fatal(err)
		}
	}
	cluster.Eventually(t, patience, func() error {
		if _, err := s.admin().ListTopics(t.Context()); err != nil || s.Caller("node-1", patience).Call("GET", path, "").Status != http.StatusNotFound {
			return errors.New("the table is still there")
		}
		return nil
	})
	s.awaitBody(lengthened.path(), func(description string) bool { return !strings.Contains(description, "retention") })
}

func TestASettingThatHasTimedOutDoesNotLandAfterALaterAnswer(t *testing.T) {
	s := start(t, 1)
	m := s.manage("m", 1, "retention.ms=3600000")
	direct, err := catalog.Open(catalog.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()})
	s.must(err)
	defer direct.Close()
	all, err := direct.Topics(t.Context(), new(catalog.Topics))
	s.must(err)
	// This is what a node holds that is paused just before it stores a change.
	late, began := all.ByName["m"], table.WithStart(t.Context(), table.Start{Revision: direct.StartRevision()})
	late.Managed.Config["retention.ms"] = "1"
	s.must(s.alter("m", kadm.SetConfig, "retention.ms=3600000"))
	_, err = direct.SwapTopic(began, "m", late, nil)
	s.expectError(err, table.ErrOvertaken)
	m.expectSettings(1, "retention.ms=3600000")
}

func TestDeleteRecordsMovesOnePartitionsStartExactly(t *testing.T) {
	for _, policy := range []string{"cleanup.policy=delete", "cleanup.policy=compact,delete"} {
		t.Run(policy, func(t *testing.T) {
			s := start(t, 2, "TURNTABLE_EPOCH_LENGTH=1s")
			m, starts := s.manage("m", 33, policy), map[int32]int64{0: 0}
			m.send(&kgo.Record{Key: []byte{1}, Value: []byte{1}})
			for range 4 {
				m.sendRandom(500)
			}
			check := func() {
				t.Helper()
				m.check(1)
				for partition, start := range starts {
					if got := s.connect(1).offsetAt("m", partition, earliest); got != start {
						t.Fatalf("partition %d starts at %d, not %d", partition, got, start)
					}
				}
			}
			purge := func(partition int32, offset, want int64) {
				t.Helper()
				if start, err := s.purge("m", partition, offset); err != nil || start != want {
					t.Fatalf("partition %d starts at %d, not %d: %v", partition, start, want, err)
				}
				starts[partition], m.partitions[partition] = want, slices.DeleteFunc(m.partitions[partition], func(r *kgo.Record) bool { return r.Offset < want })
				check()
			}
			purge(5, m.partitions[5][0].Offset, m.partitions[5][0].Offset) // That takes no record.
			m.awaitCheckpoint()
			check()
			middle := m.partitions[32][20].Offset
			purge(32, middle, middle)
			purge(32, 1, middle)
			purge(1, latest, s.connect(0).offsetAt("m", 1, latest))
			s.connect(1).expectRefusal("m", 32, 0, kerr.OffsetOutOfRange)
			_, err := s.purge("m", 2, 1<<40)
			s.expectError(err, kerr.OffsetOutOfRange)
			m.sendRandom(300)
			m.awaitCheckpoint()
			s.Kill("node-2")
			s.Restart("node-2")
			s.AwaitReady(patience, "node-2")
			check()
			s.manage("c", 1, "cleanup.policy=compact")
			_, err = s.purge("c", 0, 0)
			s.expectError(err, kerr.PolicyViolation)
		})
	}
}

func TestRecordsExpireByRetentionMsAndAreCompactedByErasure(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=200ms", "TURNTABLE_ERASE_WITHIN=24s")
	compacted := s.manage("compacted", 20, "cleanup.policy=compact", "retention.ms=1")
	plain, both := s.manage("plain", 20, "retention.ms=3600000"), s.manage("both", 20, "cleanup.policy=compact", "retention.ms=1")
	for _, m := range []*managed{compacted, plain, both} {
		m.sendRandom(400)
	}
	plain.check(0)
	rules := func() int { return strings.Count(string(s.call("GET", plain.path()+"/versions", "")), "set_retention") }
	if s.must(s.alter("plain", kadm.SetConfig, "retention.ms=3600000")); rules() != 1 {
		t.Errorf("the rule was set %d times", rules())
	}
	s.must(s.alter("plain", kadm.SetConfig, "retention.ms=1000"))
	s.must(s.alter("both", kadm.AppendConfig, "cleanup.policy=delete"))
	clear(plain.partitions)
	clear(both.partitions)
	compacted.compact()
	for _, m := range []*managed{plain, both, compacted} {
		cluster.Eventually(t, 4*patience, func() error { return m.compare(0) })
	}
	if c := s.connect(0); c.offsetAt("plain", 19, earliest) != c.offsetAt("plain", 19, latest) {
		t.Error("a partition that has expired starts before its end")
	}
	s.must(s.alter("plain", kadm.DeleteConfig, "retention.ms"))
	if description := string(s.call("GET", plain.path(), "")); strings.Contains(description, "retention") {
		t.Errorf("the table is %s", description)
	}
}

func TestManagedTopicsOutliveTheCatalog(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	plain, compacted, deleted := s.manage("plain-topic", 2), s.manage("compacted", 25, "cleanup.policy=compact"), s.manage("deleted", 1)
	grown, err := plain.admin.UpdatePartitions(t.Context(), 40, plain.name)
	s.must(cmp.Or(err, grown.Error(), s.alter(plain.name, kadm.SetConfig, "retention.ms=86400000")))
	plain.partitions = make([][]*kgo.Record, 40)
	for _, m := range []*managed{plain, compacted, deleted} {
		m.sendRandom(1000)
	}
	_, err = deleted.admin.DeleteTopic(t.Context(), deleted.name)
	s.must(err)
	_, err = s.purge(plain.name, 39, plain.partitions[39][1].Offset)
	s.must(err)
	plain.partitions[39] = plain.partitions[39][1:]
	before := plain.topic()

	s.Kill("node-1")
	s.EmptyCatalog()
	restore := exec.Command(cluster.Binary(t), "restore", "--failed-at", "1h", "--catalog", s.Info().Catalog.Endpoints[0], "--store", s.Info().Store.Endpoint,
		"--secret-file", filepath.Join(s.Config().Dir, "secret"), "--dir", s.Config().Dir)
	if out, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	if after := plain.topic(); !reflect.DeepEqual(after, before) {
		t.Errorf("%v became %v", before, after)
	}
	compacted.expectSettings(25, "cleanup.policy=compact")
	for _, m := range []*managed{plain, compacted, s.manage("deleted", 1)} {
		m.check(0)
		m.sendRandom(100)
		m.check(0)
	}
	s.must(s.alter(plain.name, kadm.SetConfig, "cleanup.policy=delete"))
	plain.expectSettings(40, "cleanup.policy=delete")                                               // The rule is off, and that has not turned it on.
	s.call("PATCH", plain.path(), `{"retention": {"column": "_turntable_arrived", "keep": "24h"}}`) // as the restore says to confirm it
	plain.expectSettings(40, "cleanup.policy=delete", "retention.ms=86400000")
}

// BenchmarkManagedWait sends one record after another to a table, a managed topic and a compacted one, side by side, on S3's latency.
func BenchmarkManagedWait(b *testing.B) {
	c := cluster.Start(b, up.Config{Nodes: 3, StoreProfile: "s3", CatalogLatency: 5 * time.Millisecond})
	c.Caller("node-1", patience).Expect(b, http.StatusCreated, "PUT", "/v1/tables/plain", `{"columns": [{"name": "n", "type": "long"}]}`)
	for name, policy := range map[string]string{"managed": "delete", "compacted": "compact"} {
		if _, err := kadm.NewClient(newProducer(b, c)).CreateTopic(b.Context(), 16, 1, config("cleanup.policy="+policy), name); err != nil {
			b.Fatal(err)
		}
	}
	var sending sync.WaitGroup
	var reporting sync.Mutex
	for _, topic := range []string{"plain", "managed", "compacted"} {
		producer, waits := newProducer(b, c, kgo.ProducerLinger(0)), make([]time.Duration, b.N)
		sending.Go(func() {
			for i := range waits {
				time.Sleep(rand.N(10 * time.Millisecond))
				began, value := time.Now(), fmt.Appendf(nil, `{"n":%d}`, rand.Int64())
				if err := producer.ProduceSync(b.Context(), &kgo.Record{Topic: topic, Partition: int32(i % 16), Key: value, Value: value}).FirstErr(); err != nil {
					b.Error(err)
				}
				waits[i] = time.Since(began)
			}
			slices.Sort(waits)
			reporting.Lock()
			defer reporting.Unlock()
			b.ReportMetric(waits[b.N/2].Seconds()*1000, topic+"-p50-ms")
			b.ReportMetric(waits[b.N*99/100].Seconds()*1000, topic+"-p99-ms")
		})
	}
	sending.Wait()
}
