package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/turntable-db/turntable/internal/table"
)

// etcd serves whatever its disk gives it. So values get a seal on their way to it (see table.Sealed), which
// is checked and taken off on their way back. The rest of this package never sees one.
//
// A group's head, the view's id and the like have none. Swaps only compare those, so damage to one refuses swaps, and misleads no reader.
// Nor has a list of records, since each record in it has a checksum.

// isMessage reports whether a key's value is a tagged message, or a fold mark, whose readers cope with one that is unreadable.
func isMessage(key []byte) bool {
	return isRecordKey(key) || bytes.HasPrefix(key, []byte(rootPrefix)) || bytes.HasPrefix(key, []byte(foldMarkPrefix)) ||
		bytes.HasPrefix(key, []byte(keptPrefix)) || string(key) == viewKey
}

// takesSeal reports whether a key's values are sealed. A seal does not change how an epoch compares with a greater one.
func takesSeal(key []byte) bool {
	switch string(key) {
	case epochKey, idBaseKey, lineageKey:
		return true
	}
	return isMessage(key) || bytes.HasPrefix(key, []byte(settingPrefix)) || bytes.HasPrefix(key, []byte(unloggedPrefix)) ||
		bytes.HasPrefix(key, []byte(namePrefix))
}

// isNumber compares a value that may or may not have a seal. Unlike is, it never takes a second transaction. It fails for 0.
func isNumber(key string, n uint64) []*pb.Compare {
	return []*pb.Compare{compare(key, pb.Compare_GREATER, append(number(n-1), 0xff)), compare(key, pb.Compare_LESS, number(n+1))}
}

// notAMessage takes a damaged message's place, so that only its own table fails.
var notAMessage = []byte{0}

var errBrokenSeal = errors.New(`it fails its checksum; see "A damaged catalog" in docs/recovery.md`)

// seals is the part of a client's connections that deals with them.
type seals struct {
	// on says that the cluster's format allows them. The view tells: it is the first value to get one.
	on atomic.Bool
}

func (s *seals) dialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(s.call), grpc.WithChainStreamInterceptor(s.stream)}
}

// call sends a transaction. A value that it requires may be stored with a seal or without. If the transaction
// is refused for having guessed wrongly, it is sent again: no Failure branch changes such a value.
func (s *seals) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, send grpc.UnaryInvoker, options ...grpc.CallOption) error {
	req, ok := request.(*pb.TxnRequest)
	if !ok {
		return send(ctx, method, request, reply, conn, options...)
	}
	resp, attempt := reply.(*pb.TxnResponse), sealing{on: s.on.Load()}
	for {
		sent := attempt.txn(req)
		var guesses []int
		for i, condition := range req.Compare {
			if requiresSealable(condition) {
				guesses, sent.Failure = append(guesses, i), append(sent.Failure, get(string(condition.Key)))
			}
		}
		if err := send(ctx, method, sent, resp, conn, options...); err != nil {
			return err
		}
		if resp.Succeeded {
			if attempt.sealsView {
				s.on.Store(true)
			}
			return s.openAll(ctx, resp)
		}
		again := false
		for n, i := range guesses {
			again = attempt.correct(req.Compare[i], sent.Compare[i], valueOf(resp, len(req.Failure)+n)) || again
		}
		if !again {
			err := s.openAll(ctx, resp)
			resp.Responses = resp.Responses[:len(req.Failure)]
			return err
		}
	}
}

func requiresSealable(c *pb.Compare) bool {
	return c.Result == pb.Compare_EQUAL && len(c.GetValue()) > 0 && takesSeal(c.Key)
}

// sealing turns one transaction into what is sent.
type sealing struct {
	on        bool
	sealsView bool
	stored    map[string][]byte // the required values that have been found in the other form
}

// correct reports whether a condition has failed only because it was sent in the wrong form, and notes the right one.
func (s *sealing) correct(meant, sent *pb.Compare, stored []byte) bool {
	value, _, sound := table.Unseal(meant.Key, stored)
	if !sound || !bytes.Equal(value, meant.GetValue()) || bytes.Equal(stored, sent.GetValue()) {
		return false
	}
	if s.stored == nil {
		s.stored = map[string][]byte{}
	}
	s.stored[string(meant.Key)] = stored
	return true
}

func (s *sealing) txn(req *pb.TxnRequest) *pb.TxnRequest {
	conditions := slices.Clone(req.Compare)
	for i, c := range conditions {
		if !requiresSealable(c) {
			continue
		}
		if stored, ok := s.stored[string(c.Key)]; ok {
			conditions[i] = is(string(c.Key), stored)
		} else if s.on {
			conditions[i] = is(string(c.Key), table.Sealed(c.Key, c.GetValue()))
		}
	}
	return &pb.TxnRequest{Compare: conditions, Success: s.operations(req.Success), Failure: s.operations(req.Failure)}
}

func (s *sealing) operations(plain []*pb.RequestOp) []*pb.RequestOp {
	sealed := slices.Clone(plain)
	for i, operation := range plain {
		if inner := operation.GetRequestTxn(); inner != nil {
			sealed[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: s.txn(inner)}}
		} else if p := operation.GetRequestPut(); len(p.GetValue()) > 0 && s.seals(p) {
			sealed[i] = put(string(p.Key), table.Sealed(p.Key, p.Value))
		}
	}
	return sealed
}

func (s *sealing) seals(p *pb.PutRequest) bool {
	if string(p.Key) == viewKey {
		view, err := decodeView(p.Value)
		s.sealsView = err == nil && view.Format.Allows(table.FormatSeals)
		s.on = s.on || s.sealsView
		return s.sealsView
	}
	return s.on && takesSeal(p.Key)
}

type soundTokensKey struct{}

// onlySoundTokens makes a damaged token's value come back as notAMessage, so that it does not lock the other tokens out.
func onlySoundTokens(ctx context.Context) context.Context {
	return context.WithValue(ctx, soundTokensKey{}, true)
}

func mayLeaveOut(ctx context.Context, key []byte) bool {
	return ctx.Value(soundTokensKey{}) != nil && bytes.HasPrefix(key, []byte(tokenPrefix)) && string(key) != tokenPageKey
}

func isLeftOut(kv *mvccpb.KeyValue) bool { return bytes.Equal(kv.Value, notAMessage) }

func (s *seals) openAll(ctx context.Context, resp *pb.TxnResponse) error {
	for i, result := range resp.GetResponses() {
		if err := s.openAll(ctx, result.GetResponseTxn()); err != nil {
			return err
		}
		for _, kv := range found(resp, i) {
			if err := s.open(kv); err != nil && mayLeaveOut(ctx, kv.Key) {
				slog.Error("a token is refused, because its record is damaged: revoke it", "error", err)
				kv.Value = notAMessage
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *seals) open(kv *mvccpb.KeyValue) error {
	if len(kv.Value) == 0 || !takesSeal(kv.Key) {
		return nil
	}
	value, sealed, sound := table.Unseal(kv.Key, kv.Value)
	switch {
	case !sound && isMessage(kv.Key):
		value = notAMessage
	case !sound:
		return damaged(fmt.Sprintf("%q", kv.Key), errBrokenSeal)
	case string(kv.Key) == viewKey:
		s.on.Store(sealed)
	}
	kv.Value = value
	return nil
}

func (s *seals) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, begin grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := begin(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return opened{stream, s}, nil
}

// opened is a watch whose events have no seals.
type opened struct {
	grpc.ClientStream
	seals *seals
}

func (o opened) RecvMsg(message any) error {
	if err := o.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	resp, _ := message.(*pb.WatchResponse)
	for _, event := range resp.GetEvents() {
		if err := o.seals.open(event.Kv); err != nil {
			return err
		}
	}
	return nil
}
