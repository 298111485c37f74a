# Values and inputs that cannot be told apart

**Problem.** Four known issues of 0.2.1 had one cause: two different things had one stored form, and Keyflow silently chose one. A patch release could not refuse released jobs. The options below were argued, not measured.

| Case | Chosen | Rejected |
|---|---|---|
| An Avro union rounds a record's component | Every branch's loss is measured, for any Java type. The exception list is deleted | Refusing the event, although an exact branch exists |
| An absent `Omittable` in Avro | The event fails, and names the field. A union with a record that lacks the field is exact | Refusing the job, which may never write an absent value. Reading null as absent, which changes the other value |
| Nested optional types in a view or an output | The job is refused, and the error names the component. State keeps such types, so it opens unchanged | New JSON forms, which change existing views. Failing single reads, which appears only in production |
| Two inputs with one origin and one type | An event stores the job's fingerprint. Another job gets it only through `withInputName` | Refusing every such job, although most never hold an event. Applying the new filters, which cannot see what a later function removed |

Unnamed inputs implicitly have the names `input-0` and `input-1`, which a later job can claim. So one method both identifies inputs from now on and resolves events that were stored without names.

**Events of 0.2.0 and 0.1.0.** Those releases stored neither the names nor the number of a stage's inputs, so an event of a removed equal input looks like one of a stage that always had one input. At first it was delivered, because a refusal holds every such event of every job. That left a silent wrong answer, and nothing stored can exclude it: a rejected record has no fingerprint, and a held key's is replaced at each failure. These events now wait for the same claim. It costs their owners one call, and deletes the second matching rule that rejected records had.

## Schema IDs in headers

A record without a prefix can start with a zero byte, so only its headers tell what it is. Decoders therefore receive them, through a default method that older job jars ignore.

- An unknown ID in a prefix blocks its partition, because a replica may be behind. An unknown GUID does so only for 10 s: Confluent added that API in version 8, so many registries would never answer. Rejecting at once would reorder records behind a lagging replica.
- Apicurio's Confluent API takes content IDs or global IDs by a setting of the server, so a wrong guess would return another schema. Its IDs are resolved through its own API.
- Apicurio's Protocol Buffers serializer writes the type's name before the message in some versions and not in others, with the same headers. Such records are rejected.
