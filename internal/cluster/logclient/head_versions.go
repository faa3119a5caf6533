package logclient

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// HeadVersions identifies the heads that one ReadHeads call returned, by the name of the log node that answered.
type HeadVersions map[string]*logpb.HeadVersion

// noHeadVersion matches no state of a log node.
const noHeadVersion = 0

func (v HeadVersions) addReply(collection *metapb.Collection, reply headsReply) {
	known := v[reply.peer.name]
	if known == nil {
		known = &logpb.HeadVersion{CollectionId: collection.Id, Version: reply.Version}
		v[reply.peer.name] = known
	}
	if known.Version != reply.Version {
		known.Version = noHeadVersion
	}
	for _, shardIndex := range reply.Shards {
		group := shard.GetLogGroup(shardIndex, collection.LogGroupCount)
		if index, isListed := slices.BinarySearch(known.Groups, group); !isListed {
			known.Groups = slices.Insert(known.Groups, index, group)
		}
	}
}

// Matches reports whether both identify the same heads, in a form that ConfirmHeads can confirm.
func (v HeadVersions) Matches(other HeadVersions) bool {
	return len(v) > 0 && maps.EqualFunc(v, other, func(a, b *logpb.HeadVersion) bool { return a.Version != noHeadVersion && a.EqualVT(b) })
}

// ConfirmHeads reports for each element of versions whether its heads cover every write acknowledged before the
// call. It makes one attempt, with one request per log node.
func (c *Client) ConfirmHeads(ctx context.Context, versions []HeadVersions) (isConfirmed []bool) {
	type nodeCall struct {
		request  logpb.ConfirmHeadsRequest
		response *logpb.ConfirmHeadsResponse
		// indexes[i] is the element of versions to which request.Versions[i] belongs.
		indexes []int
	}
	calls := map[string]*nodeCall{}
	for index := range versions {
		for nodeName, known := range versions[index] {
			if calls[nodeName] == nil {
				calls[nodeName] = &nodeCall{}
			}
			call := calls[nodeName]
			call.request.Versions, call.indexes = append(call.request.Versions, known), append(call.indexes, index)
		}
	}
	var running sync.WaitGroup
	for key := range c.links.Range {
		if call := calls[key.(*link).nodeName]; call != nil {
			// An error leaves response nil, which confirms nothing.
			running.Go(func() { call.response, _ = logpb.NewLogClient(key.(*link)).ConfirmHeads(ctx, &call.request) })
		}
	}
	running.Wait()
	isConfirmed = slices.Repeat([]bool{true}, len(versions))
	for _, call := range calls {
		answers := call.response.GetIsConfirmed()
		for offset, index := range call.indexes {
			isConfirmed[index] = isConfirmed[index] && offset < len(answers) && answers[offset]
		}
	}
	return isConfirmed
}
