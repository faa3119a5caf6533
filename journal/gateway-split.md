# Splitting the gateway

## Problem

One type, `service`, had 58 methods in 18 files. A call was declared in four places: a wrapper method, a timeout table, a permission table with its HTTP
route, and the generated HTTP handler. A search had three nested loops in the gateway, and a large insert hid its encoded attributes in an unknown protobuf field.

## Options

| Question | Option | Result |
|---|---|---|
| Domain types | A second struct for every request and response | Rejected without building it. About 40 messages are plain structs already, and each new field would be declared and copied twice |
| | Only where the form differs from the message | Chosen: `decode.Insert` (attributes in their stored encoding), `record.Row`, `encode.Rows`, `fanout.Plan` and `apierror.Error`. No vector is copied more often than before |
| Adapters | Generated handlers that call one wrapper for each method | The old design |
| | One generic handler for each transport, driven by a method table | Chosen. HTTP routes come from the generated OpenAPI file, so `http.yaml` is their only source |
| Retries of a read | Loops around the fan-out for a short `top_k` share and a small reservation | The old design. Each pass of a strong read read the heads again |
| | The fan-out restarts itself | Chosen: `Query.Refine` and `Query.Rows` |

An insert passes its memory reservation, like every call, and one `InsertGate`. A protobuf insert asks the same gate before it is decoded, because
[refusing undecoded](overload-latency.md) is what keeps refusals cheap.

## Result

A wrong guess: we expected the split itself to remove code. It took the package from 6,443 to 6,586 non-test lines, because the import blocks and
documented exports of ten packages outweigh the removed wrappers. [Replacing the shedder](queue-delay-limit.md) removed more than that again.

The review had also reported a forced garbage collection in `responselimit`. [It was already gone](gateway-admission.md).

## Multiplexers

The Go client's write stream and the gateway's search stream had the same queue, ID table and cancellation, and now share `rpc/multiplex`. Only their framing differs.

The log client's append stream stays separate. It has no waiting callers, merges writes per shard, and reroutes and resends them.
