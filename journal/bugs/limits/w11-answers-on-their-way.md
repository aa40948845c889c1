# W11: all the answers to a lead arrived at once, outside its budget

Suspected by an outside reviewer of 0.2.0.

**How it showed.** A receiver asked every sender for more as soon as its first chunk came, so many large answers together could take gigabytes before any meter saw one. We did not have a worker killed that way.

**Cause.** The window limited what the server holds, but not the receiver.

**Fix.** On each lane, messages of 64 MiB together are received at a time, or one that is larger. The others wait after their first 2 MiB. A sender that stops for a second loses its turn.

**Tests.** `Messages.ThatAreLargeTakeTurnsAndADeadSenderLosesItsTurn` and `ThatWaitForTheirTurnArriveWhole`.

**Cost.** A sender that dies holds up other large answers for a second. The format is the same.

**Left.** A worker's answers that wait to be sent were on no meter ([J71](j71-unsent-answers.md), since mended).

**Second reader.** Froze and killed workers during jobs with 16 answers of up to 15 MB. The results were the same.
