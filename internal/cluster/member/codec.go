package member

import (
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// Proto returns v's stored form.
func (v *View) Proto() *pb.View {
	p := &pb.View{Id: v.ID, Issued: uint64(v.Issued), Format: uint32(v.Format), Groups: uint32(v.Groups)}
	p.ProtoReflect().SetUnknown([]byte(v.unknown))
	for _, m := range v.Members {
		p.Members = append(p.Members, m.proto())
	}
	for _, d := range v.Departures {
		p.Departures = append(p.Departures, &pb.View_Departure{
			Incarnation: uint64(d.Incarnation), Name: d.Name, Reason: string(d.Reason), By: d.By, View: d.View, Issued: uint64(d.Issued),
		})
	}
	return p
}

func (m Member) proto() *pb.View_Member {
	p := &pb.View_Member{
		Incarnation: uint64(m.Incarnation), Process: m.Process, Name: m.Name, Url: m.URL, Address: m.Address, Kafka: m.Kafka,
		Zone: m.Zone, Memory: m.Memory, NewestFormat: uint32(m.NewestFormat),
	}
	p.ProtoReflect().SetUnknown([]byte(m.unknown))
	return p
}

func memberFromProto(p *pb.View_Member) Member {
	return Member{
		Incarnation: table.Incarnation(p.Incarnation), Process: p.Process, Name: p.Name, URL: p.Url, Address: p.Address, Kafka: p.Kafka,
		Zone: p.Zone, Memory: p.Memory, NewestFormat: table.Format(p.NewestFormat), unknown: string(p.ProtoReflect().GetUnknown()),
	}
}

// ViewFromProto is the inverse of View.Proto.
func ViewFromProto(p *pb.View) (View, error) {
	v := View{
		ID: p.GetId(), Issued: table.Incarnation(p.GetIssued()), Format: table.Format(p.GetFormat()),
		Groups: int(p.GetGroups()), unknown: string(p.ProtoReflect().GetUnknown()),
	}
	if p.GetGroups() > table.MaxGroups {
		return View{}, table.ErrMalformed
	}
	for i, m := range p.GetMembers() {
		if i > 0 && m.Incarnation <= p.Members[i-1].Incarnation {
			return View{}, table.ErrMalformed
		}
		v.Members = append(v.Members, memberFromProto(m))
	}
	for _, d := range p.GetDepartures() {
		v.Departures = append(v.Departures, Departure{
			Incarnation: table.Incarnation(d.Incarnation), Name: d.Name, Reason: Reason(d.Reason), By: d.By, View: d.View, Issued: table.Incarnation(d.Issued),
		})
	}
	return v, nil
}

// Proto returns h's stored form.
func (h *HeartbeatRecord) Proto() *pb.Heartbeat {
	return &pb.Heartbeat{
		Count: h.Count, Reach: h.Reach, NoStore: h.NoStore, Address: h.Address,
		Misses: convert[uint32](h.Misses), Hears: convert[uint32](h.Hears),
	}
}

func convert[To, From ~uint32](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

// HeartbeatRecordFromProto is the inverse of HeartbeatRecord.Proto.
func HeartbeatRecordFromProto(p *pb.Heartbeat) (HeartbeatRecord, error) {
	return HeartbeatRecord{
		Count: p.Count, Reach: p.Reach, NoStore: p.NoStore, Address: p.Address,
		Misses: convert[NodeID](p.Misses), Hears: convert[NodeID](p.Hears),
	}, nil
}

// Proto returns probe's form on the wire.
func (probe *Probe) Proto() *pb.Probe {
	p := &pb.Probe{
		Pong: probe.Pong, Process: probe.Process, View: probe.View, Sent: int64(probe.Sent),
		Stuck: probe.Stuck, CatalogSilence: int64(probe.CatalogSilence),
		PeerRoundTrip: int64(probe.Pace.Peer), CatalogRoundTrip: int64(probe.Pace.Catalog), Wrote: probe.Pace.Wrote, Lag: int64(probe.Pace.Lag),
		Withheld: probe.Pace.Withheld, Unread: int64(probe.Pace.Unread), Writes: probe.Pace.Writes,
	}
	if a := probe.Application; a != nil {
		p.Applicant, p.Sponsor = a.Applicant.proto(), a.Sponsor
	}
	for _, inc := range probe.Unheard {
		p.Unheard = append(p.Unheard, uint64(inc))
	}
	return p
}

// ProbeFromProto is the inverse of Probe.Proto.
func ProbeFromProto(p *pb.Probe) (Probe, error) {
	probe := Probe{
		Pong: p.Pong, Process: p.Process, View: p.View, Sent: time.Duration(p.Sent),
		Stuck: p.Stuck, CatalogSilence: time.Duration(p.CatalogSilence),
		Pace: Pace{time.Duration(p.PeerRoundTrip), time.Duration(p.CatalogRoundTrip), p.Wrote, time.Duration(p.Lag), p.Withheld, time.Duration(p.Unread), p.Writes},
	}
	if p.Applicant != nil {
		probe.Application = &Application{Applicant: memberFromProto(p.Applicant), Sponsor: p.Sponsor}
	}
	for _, inc := range p.Unheard {
		probe.Unheard = append(probe.Unheard, table.Incarnation(inc))
	}
	return probe, nil
}
