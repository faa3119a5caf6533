# HTTP bindings of veclog.proto. The HTTP routes and the OpenAPI file are generated from both files.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: veclog.v1.Veclog.CreateCollection, post: /v1/collections, body: "*"}
    - {selector: veclog.v1.Veclog.BeginCall, post: /v1/calls, body: "*"}
    - {selector: veclog.v1.Veclog.ListCollections, get: /v1/collections}
    - {selector: veclog.v1.Veclog.DescribeCollection, get: "/v1/collections/{name}"}
    - selector: veclog.v1.Veclog.DropCollection
      delete: "/v1/collections/{name}"
      additional_bindings: [{post: "/v1/collections/{name}/drop", body: "*"}]
    - {selector: veclog.v1.Veclog.SetTombstoneRetention, post: "/v1/collections/{collection}/tombstone-retention", body: "*"}
    - {selector: veclog.v1.Veclog.SetAlias, put: "/v1/aliases/{alias}", body: "*"}
    - {selector: veclog.v1.Veclog.ListAliases, get: /v1/aliases}
    - {selector: veclog.v1.Veclog.DeleteAlias, delete: "/v1/aliases/{alias}"}
    - {selector: veclog.v1.Veclog.Insert, post: "/v1/collections/{collection}/insert", body: "*"}
    - {selector: veclog.v1.Veclog.Update, post: "/v1/collections/{collection}/update", body: "*"}
    - {selector: veclog.v1.Veclog.Delete, post: "/v1/collections/{collection}/delete", body: "*"}
    - {selector: veclog.v1.Veclog.GetWriteTicket, post: "/v1/collections/{collection}/write-ticket", body: "*"}
    - {selector: veclog.v1.Veclog.CloseProducer, post: "/v1/collections/{collection}/close-producer", body: "*"}
    - {selector: veclog.v1.Veclog.Search, post: "/v1/collections/{collection}/search", body: "*"}
    - {selector: veclog.v1.Veclog.BatchSearch, post: "/v1/collections/{collection}/batch-search", body: "*"}
    - {selector: veclog.v1.Veclog.Get, post: "/v1/collections/{collection}/get", body: "*"}
    - {selector: veclog.v1.Veclog.Scan, post: "/v1/collections/{collection}/scan", body: "*"}
    - {selector: veclog.v1.Veclog.Changes, post: "/v1/collections/{collection}/changes", body: "*"}
    - {selector: veclog.v1.Veclog.Count, post: "/v1/collections/{collection}/count", body: "*"}
    - {selector: veclog.v1.Veclog.Flush, post: "/v1/collections/{collection}/flush", body: "*"}
    - {selector: veclog.v1.Veclog.CreateIndex, post: "/v1/collections/{collection}/index", body: "*"}
    - {selector: veclog.v1.Veclog.DescribeIndex, get: "/v1/collections/{collection}/index"}
    - {selector: veclog.v1.Veclog.DropIndex, delete: "/v1/collections/{collection}/index"}
    - {selector: veclog.v1.Veclog.CreateTextIndex, post: "/v1/collections/{collection}/text-index", body: "*"}
    - {selector: veclog.v1.Veclog.DescribeTextIndex, get: "/v1/collections/{collection}/text-index"}
    - {selector: veclog.v1.Veclog.DropTextIndex, delete: "/v1/collections/{collection}/text-index"}
    - {selector: veclog.v1.Veclog.SetWriteState, post: "/v1/collections/{collection}/write-state", body: "*"}
    - {selector: veclog.v1.Veclog.RecordMirrorCheckpoint, post: "/v1/collections/{collection}/mirror-checkpoint", body: "*"}
    - {selector: veclog.v1.Veclog.DrainNode, post: "/v1/nodes/{node}/drain", body: "*"}
    - {selector: veclog.v1.Veclog.UndropCollection, post: "/v1/collections/{name}/undrop", body: "*"}
    - {selector: veclog.v1.Veclog.CreateSnapshot, post: "/v1/collections/{collection}/snapshots", body: "*"}
    - selector: veclog.v1.Veclog.ListSnapshots
      get: "/v1/collections/{collection}/snapshots"
      additional_bindings: [{get: /v1/snapshots}]
    - {selector: veclog.v1.Veclog.DeleteSnapshot, delete: "/v1/collections/{collection}/snapshots/{name}"}
    - {selector: veclog.v1.Veclog.RestoreSnapshot, post: "/v1/collections/{collection}/snapshots/{name}/restore", body: "*"}
    - {selector: veclog.v1.Veclog.SetSnapshotSchedule, post: "/v1/collections/{collection}/snapshot-schedule", body: "*"}
    - {selector: veclog.v1.Veclog.ListShards, get: "/v1/collections/{collection}/shards"}
    - {selector: veclog.v1.Veclog.Explain, post: "/v1/collections/{collection}/explain", body: "*"}
    - selector: veclog.v1.Veclog.GetStatus
      get: /v1/status
      additional_bindings: [{post: /v1/status, body: "*"}]
