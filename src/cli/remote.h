// What the commands that talk to a cluster share.
#pragma once

#include <memory>

#include "cli/command.h"
#include "cli/table.h"
#include "client/client.h"
#include "grid/map_info.h"

namespace patchcensus {

// An acknowledged job outlives a restart of the whole cluster, and so should the wait for it.
inline constexpr std::chrono::minutes wait_through_outage{5};

// From PATCHCENSUS_SERVER, PATCHCENSUS_TOKEN and PATCHCENSUS_CA_FILE.
[[nodiscard]] Result<std::unique_ptr<ApiClient>> connect_to_cluster();

// Like on_run, with a client.
void on_run_remote(CLI::App& command, std::function<Result<>(ApiClient&)> action);

// A name as a list showed it. A change sends this along, so that it cannot undo what a later
// request does to that name.
struct SeenName {
  int64_t revision = 0;               // Zero if it was free.
  std::optional<int64_t> free_since;  // Then the list's own revision.
  int64_t of_list = 0;                // The same, even if the name was in use.

  [[nodiscard]] std::string as_query() const;
};

// `kind` is "maps", "regions" or "trash". In the trash, an item's id stands for its name.
[[nodiscard]] Result<SeenName> look_up(ApiClient& client, const std::string& kind,
                                       const std::string& name);

// Asks for a change, which is made at most once however often it has to be sent.
[[nodiscard]] Result<Json> ask_once(ApiClient& client, Question question);

// Moves what has that name now, among the "maps" or "regions", to the trash.
[[nodiscard]] Result<> delete_name(ApiClient& client, const std::string& kind,
                                   const std::string& name);

// `geojson` has the members that hold GeoJSON, as text, and each with a comma after it.
[[nodiscard]] std::string body_of_job(const Json& request, std::string_view geojson);

// Posts a census or an import, at most once however often it is sent, and gives its status.
[[nodiscard]] Result<Json> submit_job(ApiClient& client, const std::string& path,
                                      const Json& request, std::string idempotency_key = "",
                                      std::string_view geojson = {});

// How long a healthy node may need to read, check and store so much GeoJSON.
[[nodiscard]] std::chrono::milliseconds time_to_take_in(size_t bytes);

// Until the job whose status this is has ended. A terminal shows how it is getting on.
[[nodiscard]] Result<Json> wait_for_job(ApiClient& client, Json status);

// Fails unless the job is done, with the exit status that its state calls for.
[[nodiscard]] Result<> check_done(const Json& status);

// What there is to say beyond the state: "place 3 in the queue", "running, 40%", or why it failed.
[[nodiscard]] std::string describe_state(const Json& status);

// --format, for lists.
void add_list_format_option(CLI::App& command, std::string& format);

// Prints `document` as JSON, or else the rows, the first of which names the columns.
[[nodiscard]] Result<> print_list(const Json& document, const std::vector<TableRow>& rows,
                                  std::string_view alignment, const std::string& format);

}  // namespace patchcensus
