package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// This file has the requests about settings. topics/settings.go says which there are.

// itemsPerSettings is what one topic's settings weigh in an answer.
const itemsPerSettings = 8

var (
	errBrokerSettings = errors.New("a node's settings are its flags, and Kafka's tools can't change them")
	errResource       = table.Invalidf("only topics and brokers have settings")
)

// resourceNames keeps a broker apart from a topic that has its number as a name.
func resourceNames[T any](items []T, resource func(*T) (kmsg.ConfigResourceType, string)) []string {
	return namesOf(items, func(item *T) string {
		kind, name := resource(item)
		if kind != kmsg.ConfigResourceTypeTopic {
			return fmt.Sprint(kind, " ", name)
		}
		return name
	})
}

func (c *conn) describeConfigs(q *kmsg.DescribeConfigsRequest, r *reply) (kmsg.Response, error) {
	if err := c.hold(r, len(q.Resources)*itemsPerSettings); err != nil {
		return nil, err
	}
	names := resourceNames(q.Resources, func(r *kmsg.DescribeConfigsRequestResource) (kmsg.ConfigResourceType, string) {
		return r.ResourceType, r.ResourceName
	})
	found := make([][]topics.Setting, len(names))
	outcomes, err := c.administer(names, auth.Any, int32(mostAdminWait.Milliseconds()), true, func(ctx context.Context, r *topics.Request, i int) (err error) {
		found[i], err = c.settingsOf(ctx, r, q.Resources[i].ResourceType)
		return err
	})
	if err != nil {
		return nil, err
	}
	response := q.ResponseKind().(*kmsg.DescribeConfigsResponse)
	for i, asked := range q.Resources {
		answer := kmsg.DescribeConfigsResponseResource{
			ResourceType: asked.ResourceType, ResourceName: asked.ResourceName, ErrorCode: outcomes[i].code, ErrorMessage: outcomes[i].message,
		}
		for _, s := range found[i] {
			if len(asked.ConfigNames) == 0 || slices.Contains(asked.ConfigNames, s.Name) {
				answer.Configs = append(answer.Configs, described(s, asked.ResourceType, q.IncludeSynonyms))
			}
		}
		response.Resources = append(response.Resources, answer)
	}
	return response, nil
}

func (c *conn) settingsOf(ctx context.Context, r *topics.Request, kind kmsg.ConfigResourceType) ([]topics.Setting, error) {
	if kind == kmsg.ConfigResourceTypeBroker {
		return []topics.Setting{
			{Name: "auto.create.topics.enable", Value: "false", Kind: topics.Boolean},
			{Name: "delete.topic.enable", Value: "true", Kind: topics.Boolean},
			{Name: "log.cleanup.policy", Value: "delete", Kind: topics.List},
			{Name: "log.retention.ms", Value: "-1", Kind: topics.Long},
			{Name: "message.max.bytes", Value: fmt.Sprint(c.MaxBody), Kind: topics.Int},
			{Name: "num.partitions", Value: "1", Kind: topics.Int},
		}, nil
	} else if kind != kmsg.ConfigResourceTypeTopic {
		return nil, errResource
	}
	settings, err := c.Topics.Settings(ctx, r)
	route, _ := c.Topics.Route(r.Topic) // Even with an error, it names the table if there is one.
	if refusal := c.Auth.Authorize(c.token(), auth.Any, route.Table); refusal != nil {
		return nil, refusal
	} else if err != nil {
		return nil, err
	}
	return settings, nil
}

func described(s topics.Setting, of kmsg.ConfigResourceType, withSynonyms bool) kmsg.DescribeConfigsResponseResourceConfig {
	d := kmsg.DescribeConfigsResponseResourceConfig{
		Name: s.Name, Value: &s.Value, ReadOnly: of != kmsg.ConfigResourceTypeTopic, IsDefault: !s.IsOwn,
		Source: kmsg.ConfigSourceDefaultConfig, ConfigType: kmsg.ConfigType(s.Kind),
	}
	if s.IsOwn {
		d.Source = kmsg.ConfigSourceDynamicTopicConfig
	}
	if withSynonyms {
		d.ConfigSynonyms = []kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{{Name: s.Name, Value: &s.Value, Source: d.Source}}
	}
	return d
}

func (c *conn) configure(ctx context.Context, r *topics.Request, kind kmsg.ConfigResourceType, edits []topics.Edit, replace bool) error {
	if kind == kmsg.ConfigResourceTypeBroker {
		return errBrokerSettings
	} else if kind != kmsg.ConfigResourceTypeTopic {
		return errResource
	}
	return c.logged("changed a topic's settings", r, c.Topics.Configure(ctx, r, edits, replace))
}

func (c *conn) alterConfigs(q *kmsg.AlterConfigsRequest) (kmsg.Response, error) {
	names := resourceNames(q.Resources, func(r *kmsg.AlterConfigsRequestResource) (kmsg.ConfigResourceType, string) {
		return r.ResourceType, r.ResourceName
	})
	outcomes, err := c.administer(names, auth.Admin, int32(mostAdminWait.Milliseconds()), q.ValidateOnly, func(ctx context.Context, r *topics.Request, i int) error {
		var edits []topics.Edit
		for _, setting := range q.Resources[i].Configs {
			edits = append(edits, topics.Edit{Name: setting.Name, Value: setting.Value})
		}
		return c.configure(ctx, r, q.Resources[i].ResourceType, edits, true)
	})
	if err != nil {
		return nil, err
	}
	response := q.ResponseKind().(*kmsg.AlterConfigsResponse)
	for i, asked := range q.Resources {
		response.Resources = append(response.Resources, kmsg.AlterConfigsResponseResource{
			ResourceType: asked.ResourceType, ResourceName: asked.ResourceName, ErrorCode: outcomes[i].code, ErrorMessage: outcomes[i].message,
		})
	}
	return response, nil
}

func (c *conn) editConfigs(q *kmsg.IncrementalAlterConfigsRequest) (kmsg.Response, error) {
	names := resourceNames(q.Resources, func(r *kmsg.IncrementalAlterConfigsRequestResource) (kmsg.ConfigResourceType, string) {
		return r.ResourceType, r.ResourceName
	})
	outcomes, err := c.administer(names, auth.Admin, int32(mostAdminWait.Milliseconds()), q.ValidateOnly, func(ctx context.Context, r *topics.Request, i int) error {
		var edits []topics.Edit
		for _, setting := range q.Resources[i].Configs {
			edits = append(edits, topics.Edit{Name: setting.Name, Do: topics.Operation(setting.Op), Value: setting.Value})
		}
		return c.configure(ctx, r, q.Resources[i].ResourceType, edits, false)
	})
	if err != nil {
		return nil, err
	}
	response := q.ResponseKind().(*kmsg.IncrementalAlterConfigsResponse)
	for i, asked := range q.Resources {
		response.Resources = append(response.Resources, kmsg.IncrementalAlterConfigsResponseResource{
			ResourceType: asked.ResourceType, ResourceName: asked.ResourceName, ErrorCode: outcomes[i].code, ErrorMessage: outcomes[i].message,
		})
	}
	return response, nil
}
