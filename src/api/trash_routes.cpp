// What was deleted and can still be restored.
#include "api/routes.h"
#include "base/timestamp.h"
#include "control/garbage/trash.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

Json items_for(const Call& call, bool lack_objects) {
  Json items = Json::array();
  for (const auto& [id, record, left_ms, revision] :
       list_trash(call.context().live(), call.caller, lack_objects)) {
    items.push_back({{"id", id},
                     {"revision", revision},
                     {"kind", record.is_map() ? "map" : "regions"},
                     {"name", record.name()},
                     {"owner", record.owner()},
                     {"bytes", record.size_bytes()},
                     {"deleted", rfc3339(record.deleted_ms)},
                     {"seconds_left", left_ms / 1000}});
  }
  return items;
}

void respond_with_trash(const Call& call) {
  Json document{{"trash", items_for(call, /*lack_objects=*/false)},
                {"revision", call.context().ledger.revision()}};
  if (const Json items = items_for(call, /*lack_objects=*/true); !items.empty())
    document["incomplete"] = items;
  call.exchange->respond(json_response(document));
}

}  // namespace

// Reads go on while the store is away. Nothing can be restored then.
void get_trash(const Call& call) {
  call.control().trash_review.wait([call](const Result<>& reviewed) {
    const bool has_store = call.context().proof().doubt().empty() &&
                           call.context().surroundings.store_silence() < store_silence_limit;
    const bool must_wait = !reviewed && has_store && reviewed.error().problem != Problem::damaged;
    must_wait ? call.refuse(reviewed.error()) : respond_with_trash(call);
  });
}

void restore_trash_item(const Call& call) {
  const auto change = call.name_change(Call::ChangeKind::restore);
  if (!change) return call.refuse(change.error());
  call.control().trash_review.wait([call, change](const Result<>& reviewed) {
    // A restore looks at its own item anyway, so a damaged list of the take-over need not stop it.
    if (!reviewed && reviewed.error().problem != Problem::damaged)
      return call.refuse(reviewed.error());
    restore_from_trash(call.context(), *change, call.parts.front(), call.target.text("name"),
                       call.replying([] { return Response{204}; }));
  });
}

void purge_trash_item(const Call& call) {
  const auto change = call.name_change(Call::ChangeKind::purge);
  if (!change) return call.refuse(change.error());
  purge_from_trash(call.context(), *change, call.parts.front(),
                   call.replying([] { return Response{204}; }));
}

}  // namespace patchcensus
