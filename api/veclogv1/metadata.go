package veclogv1

// Accept16BitVectorsKey is the gRPC metadata key, with any value, that permits Row.Float16Vector and Row.Bfloat16Vector
// in a response. It is not a request field, because a gateway rejects fields that it does not know.
const Accept16BitVectorsKey = "veclog-accept-16-bit-vectors"

// CallIDKey is the gRPC metadata key, and the HTTP header, whose value is a call_id from BeginCall.
const CallIDKey = "veclog-call-id"
