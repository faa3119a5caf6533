"""Calls the Python client for each JSON line of standard input, and prints the result in the HTTP API's format."""

import json
import sys

import veclog


def call_method(client, collection, operation, body):
    if operation == "insert":
        rows = body.pop("rows")
        columns = [[row[name] for row in rows] for name in ("key", "vector", "attributes")]
        return {"position": client.insert(collection, *columns, **body)}
    result = getattr(client, operation)(collection, **body)
    if operation == "search":
        return {"position": result.position, "exact": result.exact, "hits": [hit._asdict() for hit in result]}
    if operation == "get":
        rows = zip(result.keys, result.vectors.tolist(), result.attributes)
        return {"position": result.position, "rows": [dict(zip(("key", "vector", "attributes"), row)) for row in rows]}
    if operation == "count":
        return {"position": result.position, "row_count": str(result.row_count)}
    return {"position": result}


def main():
    collection, *addresses = sys.argv[1:]
    with veclog.Client(addresses) as client:
        for line in sys.stdin:
            try:
                response = call_method(client, collection, **json.loads(line))
            except veclog.VeclogError as error:
                response = vars(error)
            print(json.dumps(response), flush=True)


main()
