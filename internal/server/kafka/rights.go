package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
)

// tellRights says what the token may do, as Kafka's operations, to a request that has asked. kafka-python 2.3 fails at an answer that does not say.
func (c *conn) tellRights(q *kmsg.MetadataRequest, response *kmsg.MetadataResponse) {
	given := func(right auth.Right, tableName string, operations ...kmsg.ACLOperation) (bits int32) {
		if c.Auth.Authorize(c.token(), right, tableName) == nil {
			for _, operation := range operations {
				bits |= 1 << operation
			}
		}
		return bits
	}
	describes := []kmsg.ACLOperation{kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs}
	if q.IncludeClusterAuthorizedOperations {
		response.AuthorizedOperations = given(auth.Any, "", describes...) | given(auth.Admin, auth.AllTables, kmsg.ACLOperationCreate)
	}
	if !q.IncludeTopicAuthorizedOperations {
		return
	}
	manages := given(auth.Admin, auth.AllTables, kmsg.ACLOperationCreate, kmsg.ACLOperationDelete, kmsg.ACLOperationAlter, kmsg.ACLOperationAlterConfigs)
	for i := range response.Topics {
		topic := &response.Topics[i]
		topic.AuthorizedOperations = 0
		if route, err := c.Topics.Route(*topic.Topic); err == nil {
			topic.AuthorizedOperations = manages | given(auth.Any, route.Table, describes...) | given(auth.Any|auth.OwnRows, route.Table, kmsg.ACLOperationDescribe) |

				given(auth.Read, route.Table, kmsg.ACLOperationRead) | given(right, route.Table, kmsg.ACLOperationWrite)
		}
	}
}

// tellGroupRights does the same for groups. A token that may see one may also use it and delete it.
func tellGroupRights(response *kmsg.DescribeGroupsResponse) {
	for i := range response.Groups {
		g := &response.Groups[i]
		if g.AuthorizedOperations = 0; g.ErrorCode == 0 {
			g.AuthorizedOperations = 1<<kmsg.ACLOperationRead | 1<<kmsg.ACLOperationDelete | 1<<kmsg.ACLOperationDescribe
		}
	}
}
