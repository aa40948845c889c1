// How a job leaves the pending state: in one transaction, fenced by the revision of its record.
// Whoever ends it, cancels it or takes it over first spoils that revision for everybody else.
#pragma once

#include "control/context.h"
#include "packed/manifest.h"

namespace patchcensus {

[[nodiscard]] Transaction ending_as_done(const Context& context, const Stored<JobRecord>& job,
                                         const std::string& attempt);
[[nodiscard]] Transaction ending_as_failed(const Context& context, const Stored<JobRecord>& job,
                                           const Error& error);

// Stores a changed record of a job that stays pending.
[[nodiscard]] Transaction rewriting(const Stored<JobRecord>& job);

// Leaves the job pending, but it runs no more, and can only end as cancelled.
[[nodiscard]] Transaction cancelling(Stored<JobRecord> job, const std::string& by_user);

// Counts a crash of this node against the job, which fails if it was not the first.
[[nodiscard]] Transaction counting_a_crash(const Context& context, Stored<JobRecord> job,
                                           const std::string& crash_id);

// Done, and the name now means `map`. Or failed, if the name no longer has the revision that the
// import named, or has gone to a map that it may not replace. Even without a revision, an import
// spares a map whose own import, or whose restoring, was accepted after it.
// `freed` is the name's last delete (control/freed_names.h).
[[nodiscard]] Transaction ending_of_import(const Context& context, const Stored<JobRecord>& job,
                                           const std::string& attempt, MapRecord map,
                                           const std::optional<Entry>& freed,
                                           const Manifest& manifest = {});

// Whether an import may take its name, as things stand.
[[nodiscard]] Result<> check_may_take_name(const LiveRecords& live, const JobRecord& import);

// Under any name, or in the trash. Even a purged map's record outlasts the jobs that use it.
[[nodiscard]] const MapRecord* record_of_version(const LiveRecords& live,
                                                 const std::string& version);

}  // namespace patchcensus
