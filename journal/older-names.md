# Older names

Many things were renamed, from words of our own to the field's ordinary terms.
The journal's older entries keep the words of their day.
This table translates them into those of [the glossary](../docs/reference/glossary.md).

| Then | Now |
|---|---|
| beat, tempo | heartbeat, timing |
| ruling | a lead's decision |
| pace, strike, vanishing | sibling times, failure, death |
| bystander | a task whose worker is computing for another job |
| station, territory | runtime, work area |
| surveyor, survey | summarizer, summarize; the collector's survey is its inventory |
| ruler, weigh, outline | measurer, measure, patch size |
| region (a rectangle) | rectangle |
| parcel, stencil | placed polygon, strip mask |
| piece (of a labelled map; of a mosaic) | fragment; member |
| part (of a large message) | chunk |
| sheet (in painting; in the page) | canvas; plane |
| stamp | thumbnail |
| desk, gallery, doorway | region admission, picture cache, mailbox |
