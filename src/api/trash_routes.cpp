// What was deleted and can still be restored.
#include "api/routes.h"
#include "base/timestamp.h"
#include "control/garbage/trash.h"

namespace patchcensus {

void get_trash(const Call& call) {
  Json items = Json::array();
  for (const auto& [id, record, left_ms] : list_trash(call.context().live(), call.caller)) {
    items.push_back({{"id", id},
                     {"kind", record.is_map() ? "map" : "regions"},
                     {"name", record.name()},
                     {"owner", record.owner()},
                     {"bytes", record.size_bytes()},
                     {"deleted", rfc3339(record.deleted_ms)},
                     {"seconds_left", left_ms / 1000}});
  }
  call.exchange->respond(json_response({{"trash", items}}));
}

void restore_trash_item(const Call& call) {
  const auto change = call.name_change();
  if (!change) return call.refuse(change.error());
  restore_from_trash(call.context(), *change, call.parts.front(), call.target.text("name"),
                     call.replying([] { return Response{204}; }));
}

void purge_trash_item(const Call& call) {
  purge_from_trash(call.context(), call.caller, call.parts.front(),
                   call.replying([] { return Response{204}; }));
}

}  // namespace patchcensus
