# An export took a URL for a relative path

**Found by** an independent test of the clients and connectors (model-run).

**Symptom.** An export to `file:///DIR/output/` succeeded, with its files below `./file:/`.

**Cause.** Anything but `s3://` counted as a path.

**Fix.** Any other scheme is refused.

**Test.** `TestExportRefusesAURLOfAnotherScheme`. **Cost.** None.
