# TLS and API keys

## Problem

A cluster has six kinds of listener: public gRPC, public HTTP, internal gRPC, admin HTTP, etcd client (opened in two
places) and etcd peer. None may serve another machine unauthenticated by accident.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where TLS is applied | gRPC credentials and `ServeTLS` per server; or inside one `Listen` and one `Dial` | One `Listen` and `Dial`. The loopback guard and TLS cannot be separated, and any transport gets both. etcd's peer listener is the exception, because etcd opens it |
| Node identity | A certificate per host; or one name for all nodes | One name. A new machine needs no new certificate, and every role can already write etcd, so separate identities would isolate nothing. The cost: a leaked key means a new authority |
| Where gRPC keys are checked | An interceptor; or grpc-go's tap handle | The tap handle. An interceptor runs after the message is received and decoded, so a caller without a key could make the gateway buffer 128 MiB per stream. The tap API is marked experimental |
| Where HTTP keys are checked | A second router in front; or the matched route | A valid key is required before the body is read, and its level is compared with the route that grpc-gateway matched. Two routers could disagree on an escaped path |
| Admin address on loopback in a secure cluster | Plain text; or the same rule as any address | The same rule. Tests bind only loopback, so an exception would leave the production path untested |
| An invalid file on reload | Deny everything; or keep the previous credentials | Keep them and log. A typing error would otherwise stop production within a second |

## Found by reading etcd's source

- Its peer listener compares a client certificate's names with the peer's IP address. A shared name fails that, so
  `SkipClientSANVerify` is set and `AllowedHostnames` checks the name instead.
- Peer URLs, scheme included, are replicated state. Restarting a plain cluster with TLS would hang without an error, so
  a meta node compares the stored scheme at startup.
- The client appends `DialOptions` last, so a dialer that applies TLS needs no etcd TLS settings.

## Cost

`veclog bench WORKLOAD --secure` measures it. It has not been measured on a quiet machine.
