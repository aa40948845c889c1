// How a job's edits, barriers and mask reach the workers.
//
//     {"edits": ...}  \n  the changes, as they lie on the grid of each map
//
// They follow the request's JSON as a tail of bytes. So whatever stores or sends a request does the
// same for them, and a task that has the one cannot lack the other.
#pragma once

#include "analyses/open_inputs.h"
#include "packed/packed_map.h"

namespace patchcensus {

// Of a request that the store holds (control/admission/long_requests.h).
inline constexpr FormatTag request_tag = "PCreq001";

// A query has no store, so each of its tasks carries the whole tail.
inline constexpr size_t max_tail_of_query_bytes = 8 << 20;

[[nodiscard]] inline std::string_view json_of_request(std::string_view request) {
  return request.substr(0, request.find('\n'));
}

// With that tail in place of its own. A null one is none.
[[nodiscard]] inline std::string with_tail(std::string_view request,
                                           const std::shared_ptr<const std::string>& tail) {
  return std::string(json_of_request(request)).append(tail ? std::string_view(*tail) : "");
}

struct ChangesOnMaps {
  std::vector<std::string> overlay_folders;
  std::map<std::string, size_t> grid_of_folder;
  std::vector<std::string> on_each_grid;  // Encoded PlacedChanges.
};

// With its newline.
[[nodiscard]] std::string tail_with(const ChangesOnMaps& changes);

// A long tail is not sent with each task. Workers read it once from the request under this key.
[[nodiscard]] std::string with_tail_left_in_store(std::string request, const std::string& key);

// As they lie on the map in that folder.
[[nodiscard]] Result<PlacedChanges> placed_changes_in(std::string_view request,
                                                      const std::string& folder, Store& store);

// As cost_of_drawing, for the map in that folder. Requires: the tail is not left in the store.
[[nodiscard]] Result<double> cost_of_tail(std::string_view request, const std::string& folder,
                                          const MapInfo& map, const Rect& rect);

using OpenMap = std::function<Result<std::shared_ptr<const PackedMap>>(const std::string& folder)>;

// Those on the order's first map, which the job measures as `map`. Its tasks share them, for all
// maps on that grid, and they count once towards the memory of all tasks. The root needs them only
// once in a pass, so it does not keep them.
[[nodiscard]] Result<OpenChanges> changes_in(const Order& order, const Job& job, const MapInfo& map,
                                             Store& store, const OpenMap& open_map, bool is_root);

// Refuses a job whose tasks could not hold changes like these for so many grids at once.
[[nodiscard]] Result<> check_room_for(const IndexedChanges& changes, size_t grids);

// Frees those that no task has used during the last `rounds` calls.
void drop_idle_changes(int rounds);

}  // namespace patchcensus
