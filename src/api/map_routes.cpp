#include "api/documents.h"
#include "api/routes.h"
#include "control/maps.h"
#include "control/names.h"
#include "control/store_layout.h"

namespace patchcensus {
namespace {

// A pack has 16 M cells, and the largest manifest some 4 M entries.
constexpr uint64_t max_object_bytes = uint64_t{64} << 20;

Response no_content() {
  return {204};
}

void charge_and_store(const Call& call, const std::shared_ptr<const std::string>& file) {
  const auto store = [call, file](const Result<>& charged) {
    if (!charged) return call.refuse(charged.error());
    call.run_bulk([call, file] {
      const std::string key = upload_folder(call.parts[0]) + call.parts[1];
      call.replying(no_content)(call.context().store.put(key, *file));
    });
  };
  call.control().upload_quota.charge(call.caller, call.parts[0], file->size(), store);
}

}  // namespace

void list_maps(const Call& call) {
  Json maps = Json::array();
  for (const auto& [name, map] : call.context().live().maps) {
    maps.push_back(document_of(map, call.context().runner));
  }
  call.exchange->respond(json_response({{"maps", maps}}));
}

void get_map(const Call& call) {
  const auto map = find_map(call.context().live(), call.parts.front());
  if (!map) return call.refuse(map.error());
  call.exchange->respond(json_response(document_of(*map, call.context().runner)));
}

void remove_map(const Call& call) {
  const auto change = call.name_change();
  if (!change) return call.refuse(change.error());
  delete_map(call.context(), *change, call.parts.front(),
             call.replying([](Revision) { return no_content(); }));
}

void open_upload(const Call& call) {
  begin_upload(call.context(), call.caller, call.replying([](const std::string& id) {
    return json_response({{"id", id}}, 201);
  }));
}

void put_upload_object(const Call& call) {
  const auto allowed =
      find_upload(call.context().live(), call.caller, call.parts[0]).and_then([&](const auto&) {
        return check_name("file", call.parts[1]);
      });
  if (!allowed) return call.refuse(allowed.error());
  call.read_body(max_object_bytes, 1, [call](std::string bytes) {
    const auto file = std::make_shared<const std::string>(std::move(bytes));
    call.context().loop.after({}, [call, file] { charge_and_store(call, file); });
  });
}

void remove_upload(const Call& call) {
  abandon_upload(call.context(), call.caller, call.parts.front(), call.replying(no_content));
}

}  // namespace patchcensus
