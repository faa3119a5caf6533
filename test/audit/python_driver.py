"""Calls the Python client for each JSON line of standard input, and prints the result in the HTTP API's format."""

import json
import os
import sys

import veclog


def describe_write(result):
    return {"position": result, "skipped_keys": result.skipped_keys}


def call_method(client, collection, operation, body):
    if operation == "insert":
        rows = body.pop("rows")
        columns = [[row[name] for row in rows] for name in ("key", "vector", "attributes")]
        return describe_write(client.insert(collection, *columns, **body))
    if operation == "update":
        rows = body.pop("rows")
        keys = [row["key"] for row in rows]
        return describe_write(client.update(collection, keys, rows[0]["set"], remove=rows[0]["remove"], **body))
    if operation == "delete":
        return describe_write(client.delete(collection, **body))
    result = getattr(client, operation)(collection, **body)
    if operation == "search":
        return {
            "position": result.position,
            "exact": result.exact,
            "hits": [hit._asdict() for hit in result],
            "next_page_token": result.next_page_token,
        }
    if operation in ("get", "scan"):
        rows = zip(result.keys, result.vectors.tolist(), result.attributes)
        return {
            "position": result.position,
            "rows": [dict(zip(("key", "vector", "attributes"), row)) for row in rows],
            "next_cursor": getattr(result, "next_cursor", ""),
        }
    if operation == "count":
        return {"position": result.position, "row_count": str(result.row_count)}
    return {"position": result}


def main():
    collection, *addresses = sys.argv[1:]
    client = veclog.Client(addresses)
    for line in sys.stdin:
        try:
            response = call_method(client, collection, **json.loads(line))
        except veclog.VeclogError as error:
            response = {name: value for name, value in vars(error).items() if name not in ("new_ticket", "code")}
        print(json.dumps(response), flush=True)
    try:
        client.close()
    except (veclog.UnavailableError, veclog.OverloadedError) as error:
        print(error, file=sys.stderr)
        sys.exit(os.EX_TEMPFAIL)


main()
