// What was deleted and can still be restored.
#include "api/routes.h"
#include "base/timestamp.h"
#include "control/garbage/trash.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

void respond_with_trash(const Call& call) {
  Json items = Json::array();
  for (const auto& [id, record, left_ms, revision] :
       list_trash(call.context().live(), call.caller)) {
    items.push_back({{"id", id},
                     {"revision", revision},
                     {"kind", record.is_map() ? "map" : "regions"},
                     {"name", record.name()},
                     {"owner", record.owner()},
                     {"bytes", record.size_bytes()},
                     {"deleted", rfc3339(record.deleted_ms)},
                     {"seconds_left", left_ms / 1000}});
  }
  call.exchange->respond(
      json_response({{"trash", items}, {"revision", call.context().ledger.revision()}}));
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
    if (!reviewed) return call.refuse(reviewed.error());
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
