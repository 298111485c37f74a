# A timer that was due at its registration fired after its key's next events

An independent tester (a model) found it with `due_timer_follows_next_event.py`. Ten late clicks each registered a timeout that was already due. In one batch they became one visit, because each deleted the previous one's timer; one by one, they were ten.

`StageOperator.processRecords` asked once for each batch whether any timer was due. The context now notes the registration of a timer at or before its domain's time, and the operator then asks again.
Other events pay for the test of one flag. `DueTimersTest.firesATimerThatIsDueAtItsRegistrationBeforeTheNextRecordOfTheBatch` shows it, and the script passes.
