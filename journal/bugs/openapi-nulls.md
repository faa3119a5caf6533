# Responses violated the OpenAPI file

**Found by** an independent model-run test.

**Symptom.** Eight fields were `null` in responses, so a generated client raised on a 404, the status and snapshots. The file also listed `searches[].collection`, which the gateway refuses.

**Cause.** The gateway writes an unset message field as `null`, and the generator marked none as nullable.

**Fix.** The generator marks every such field, from the protobuf descriptors, and omits that member of a batch. Omitting the nulls instead would have broken programs that read them. Responses are unchanged.

**Test.** `TestOpenAPIAllowsEveryNullOfAResponse`.
