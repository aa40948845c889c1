# Five breaches that the judge let through

A reviewer put five breaches into a real history, and the judge of `tests/faults` objected to none.
Each check had been written for the requests that the load happens to send, and not for the whole promise.
All five are now doctorings in `tests/faults/test_judge.py`, and the earlier judge fails that test on each.

| Doctored | Why it passed | The rule now |
|---|---|---|
| A job fails with "The store gave an error" during an outage of 0.3 s | Any outage excused any such reason. | The store must have been out for ten minutes of the job's life. |
| A job that is no fault's target takes 25 minutes | Only targets were timed. | `no_job_is_left_waiting`: no job is pending for three minutes in which there is no fault. |
| A revoked token opens an upload (201) | Only a 200 counted. | After the revocation, only 401, 429 and 503 pass. |
| `GET /v1/maps/NAME` gives 404 for a map that exists | Only submissions were looked at. | Looking a map up is judged like a job on it. |
| A good census with a new key gets 409 | A 409 was minded only on imports. | No submission may get 409 or 410, since the load never reuses a key for another request. |

No limit, timing, load or seed changed. The judge only objects to more.
