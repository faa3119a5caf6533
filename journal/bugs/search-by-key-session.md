# A search by key missed the client's own insert

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** A client inserted by collection name and searched for that key through an alias. It got "not found" in 13 of 300 searches without any fault.

**Cause.** A client learns an alias's target from the token of a response, and repeats the read if it holds unsent positions of that collection. The error had no token.

**Fix.** The error carries the `position` of the view that lacked the key, and both clients treat it like a response's. A later read therefore cannot show a row that the error reported as deleted.

**Cost.** The first search for an absent key through an alias can take two calls.

**Tests.** `TestReadsMeetTheirRequirementWhileQueryNodesLag/search_by_key_through_an_alias`, and `test_search_by_key_through_an_alias_sees_an_insert_by_name` in Python.
