// The names of maps, and the uploads that imports start from.
//
// Deleting a map frees its name and moves it to the trash (trash.h). Pending jobs go on reading the
// version that they were submitted on.
#pragma once

#include <string>

#include "base/json.h"
#include "control/name_change.h"
#include "control/visible.h"

namespace patchcensus {

[[nodiscard]] Result<Stored<MapRecord>> find_map(const Visible& live, const std::string& name);

// Whether the user may begin to import a map under that name. Its size is not known until it is
// written, so only the other maps count.
[[nodiscard]] Result<> check_room_for_map(const Context& context, const std::string& user,
                                          const std::string& name, uint64_t reserved_bytes);

// How large the map of an import that was accepted may become. The user's maps may then reach twice
// the ceiling, so that an ordinary import which began just below it still ends.
[[nodiscard]] uint64_t room_for_accepted_map(const Context& context, const JobRecord& import);
[[nodiscard]] Result<> check_imported_map_fits(const Context& context, const JobRecord& import,
                                               const MapRecord& map);

// For its owner or an admin.
void delete_map(Context& context, const NameChange& change, const std::string& name,
                const Reply<Revision>& reply);

// For its owner or an admin. `legend` is as a job takes it, and an empty object removes it.
void set_legend(Context& context, const NameChange& change, const std::string& name,
                const Json& legend, const Reply<Revision>& reply);

// Replies with the upload's id.
void begin_upload(Context& context, const Caller& caller, const Reply<std::string>& reply);
void abandon_upload(Context& context, const Caller& caller, const std::string& upload_id,
                    const Reply<>& reply);

// Only its own user can find an upload, and only until its import is submitted.
[[nodiscard]] Result<Stored<UploadRecord>> find_upload(const LiveRecords& live,
                                                       const Caller& caller,
                                                       const std::string& upload_id);

// For what a node itself stores on a user's behalf. Those that a crash leaves open soon expire, and
// meanwhile do not stand in the way of the user's own.
void begin_brief_upload(Context& context, const Caller& caller, const Reply<std::string>& reply);

// Tidies up after one, unless something has taken it over.
void abandon_if_open(Context& context, const Caller& caller, const std::string& upload_id);

// For one whose client got an error in place of its id, and so cannot close it.
void abandon_untold_upload(Context& context, const Caller& caller, const std::string& upload_id,
                           Duration pause = std::chrono::milliseconds(100));

// Sets what the record says of the map's grid.
void describe_grid(MapRecord& record, const MapInfo& map);

// Enough of the map to judge a request by.
[[nodiscard]] MapInfo grid_of(const MapRecord& record);

// Stores a changed record of the same version of a map, unless another change came first.
// Clients then see a new revision, unless `shown` gives one.
[[nodiscard]] Transaction rewriting_of(const LiveRecords& live, Stored<MapRecord> map,
                                       Revision shown = absent);

}  // namespace patchcensus
