# Bug new: a cursor is accepted for another key

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The cursor of another key or state returned a later page instead of the first, which skips items.
- **Cause:** The check of a map's cursor depended only on the hash seed, and that of a list's only on its position and bytes.
- **Fix:** Both checks also cover the key's hash and the state's slot.
- **Cost:** One hash mix for each page.
- **Test:** `PagedReadTest.startsAgainForCursorOfAnotherKeyOrState`, which fails without the fix.
