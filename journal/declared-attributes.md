# Declared attributes, and loops in filters

A filter on `license` instead of `licence`, or on `"7"` instead of `7`, matched nothing and reported no error.

## Where filters are checked

| Option | Verdict |
|---|---|
| Declare the types to cel-go's checker | Not built. It rejects `attributes.width == 7` for a double and text compared with a timestamp, which are valid here. Direct filters also skip that checker, and compile in a tenth of its time |
| Infer names and types from stored rows | Not built. The first misspelled write would declare its own name, and gateways would disagree |
| A walk of the parsed expression on the gateway | Chosen. It reports only what it can prove, and a compiled filter remembers the schema that it has passed |

Rows are checked on their encoded bytes, without allocation unless a path exceeds 32 bytes. An undeclared collection costs one nil test a request.

Declarations cannot be added later. A schema is immutable for its ID: gateways cache it, and the object store's copy is written once. An addition
would have to reach both, or a restore would refuse attributes that its rows hold. An attribute of type `object` leaves room instead.

## `exists` and `all`

`attributes.territories.exists(t, t in ["jp", "us"])` took 12.2 to 13.4 µs a row in the interpreter, and now takes 98 to 172 ns; `"us" in attributes.territories`
takes 111 to 124 ns (three runs each of `BenchmarkMatch`, on a shared machine). An indexed search of 200,000 rows takes as long with the loop as with its equivalent, 2.5 to 3.8 ms.

Rewriting the loop as `a in list || b in list` would have taken time in proportion to the constants, and covered only equality. The direct loop
instead runs the existing tests on each element, and derives a selector if the loop looks for constants.

The first version treated every value other than a list or an object as an error. The property test found at once that cel-go takes the empty
string, and no other, for an empty range. The direct loop and its selector now do the same, so that no filter changes its meaning.
