# A string came back as a number

**Who found it.** The second independent test of the clients and connectors. "9007199254740993" in a `long` column was consumed without its quotes, which its own JSON Schema refuses.

**The cause.** The encoder followed the schema's `string` only for decimals.

**The fix.** It does so for every number, unless the schema allows numbers too.

**The test** is `consumer-gets-a-number-where-its-json-schema-has-a-string`.

**What it costs.** A number that was sent against such a schema comes back as a string.

**The test of this fix** found that it quoted numbers which `patternProperties` or `prefixItems` describe. The encoder now knows both: see `consumer-gets-a-string-where-its-json-schema-has-a-number`.

**Under a choice of objects** the number still lost its quotes. The encoder now keeps the branches that the record can be, by their required members, closed sets of members and constant words. It quotes a number if one of those has a string there, and none a number.
To validate each spelling was ruled out, since a schema can make that take very long. The tests are `consumer-gets-a-number-where-its-json-schema-has-a-choice-of-objects` and `TestANumberIsSpeltForTheBranchThatItsRecordCanBe`.
Their independent test found that a branch without a type was not seen to allow numbers, and that choices which hold each other used up the bound on the whole schema.
See `consumer-gets-a-string-where-its-json-schema-has-an-enum-of-numbers` and `a-recursive-choice-takes-the-quotes-off-other-fields`.
