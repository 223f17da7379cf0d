package kafka

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// kafka-python 2.3's admin client always asks, and can list no topics if it is not told.
func TestMetadataTellsATokensOperationsIfAsked(t *testing.T) {
	s := start(t, 1)
	for right, want := range map[string]string{
		"read":   "[DESCRIBE DESCRIBE_CONFIGS] [READ DESCRIBE DESCRIBE_CONFIGS] []",
		"append": "[DESCRIBE DESCRIBE_CONFIGS] [WRITE DESCRIBE DESCRIBE_CONFIGS] []",
		"admin":  "[CREATE DESCRIBE DESCRIBE_CONFIGS] [READ WRITE CREATE DELETE ALTER DESCRIBE DESCRIBE_CONFIGS ALTER_CONFIGS] []",
	} {
		var made struct{ Token string }
		c := s.dial(0)
		s.must(json.Unmarshal(s.call("POST", "/v1/tokens", fmt.Sprintf(`{"name": %q, "right": %q}`, right, right)), &made))
		s.must(c.conn.SignIn(made.Token))
		m := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{
			Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}, {Topic: new("un-known")}},
			IncludeClusterAuthorizedOperations: true, IncludeTopicAuthorizedOperations: true,
		})
		spell := kadm.DecodeACLOperations
		if got := fmt.Sprint(spell(m.AuthorizedOperations), spell(m.Topics[0].AuthorizedOperations), spell(m.Topics[1].AuthorizedOperations)); got != want {
			t.Errorf("a token that may %s is told %s, not %s", right, got, want)
		}
	}
}

func TestDescribeGroupsTellsATokensOperationsIfAsked(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	c.must(c.commit(outsider("g"), 0))
	g := ask[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: 4, Groups: []string{"g"}, IncludeAuthorizedOperations: true}).Groups[0]
	if got := fmt.Sprint(kadm.DecodeACLOperations(g.AuthorizedOperations)); got != "[READ DELETE DESCRIBE]" {
		t.Errorf("the token is told %s", got)
	}
}
