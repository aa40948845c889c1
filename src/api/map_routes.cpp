#include "analyses/import/packed_upload.h"
#include "analyses/import/uploaded_geotiff.h"
#include "api/documents.h"
#include "api/routes.h"
#include "base/names.h"
#include "base/text.h"
#include "control/admission/import_source.h"
#include "control/maps.h"
#include "control/store_layout.h"
#include "regions/paged_set.h"
#include "store/recording_store.h"

namespace patchcensus {
namespace {

// A pack has 16 M cells, and the largest manifest some 4 M entries.
constexpr uint64_t max_object_bytes = uint64_t{64} << 20;

Response no_content() {
  return {204};
}

Revision naming_of(const Stored<MapRecord>& map) {
  return map.record.named == absent ? map.revision : map.record.named;
}

// A map is the end of its import, and is shown no sooner than that.
void respond_once_marked(const Call& call, Revision revision, const Json& document) {
  call.control().marked_changes.wait_for(
      revision, call.replying([response = json_response(document)] { return response; }));
}

using ListedMap = std::pair<Revision, Json>;  // When it got its name, and its entry.

Json list_of(const std::vector<ListedMap>& maps, Revision marked, Revision revision) {
  Json list{{"maps", Json::array()}, {"revision", revision}};
  for (const auto& [named, entry] : maps) {
    if (named <= marked) {
      list["maps"].push_back(entry);
    } else {
      list["unconfirmed"].push_back(
          {{"name", entry.at("name")}, {"revision", entry.value("revision", absent)}});
    }
  }
  return list;
}

// Reads the body as a file of an upload, and charges it before `store` gets it.
void take_into_upload(const Call& call, uint64_t most_bytes, uint64_t memory_per_byte,
                      const std::function<Result<>(Store&, std::string_view)>& store) {
  const auto allowed =
      find_upload(call.context().live(), call.caller, call.parts[0]).and_then([&](const auto&) {
        return check_name("file", call.parts[1]);
      });
  if (!allowed) return call.refuse(allowed.error());
  call.read_body(most_bytes, memory_per_byte, [call, store](std::string bytes) {
    const auto file = std::make_shared<const std::string>(std::move(bytes));
    const auto keep = [call, store, file](const Result<>& charged) {
      if (!charged) return call.refuse(charged.error());
      call.run_bulk([=] {
        Response response = no_content();
        RecordingStore recording(call.context().store, response.stored_keys);
        const Result<> stored = store(recording, *file);
        stored ? call.exchange->respond(std::move(response)) : call.refuse(stored.error());
      });
    };
    call.context().loop.after({}, [=] {
      call.control().upload_quota.charge(call.caller, call.parts[0], file->size(), keep);
    });
  });
}

}  // namespace

void list_maps(const Call& call) {
  const auto may_be_partial = call.target.flag("partial");
  if (!may_be_partial) return call.refuse(may_be_partial.error());
  const auto listed = std::make_shared<std::vector<ListedMap>>();
  Revision newest = absent;
  for (const auto* map : call.visible().maps("*")) {
    listed->emplace_back(naming_of(*map),
                         as_shown_to(call.caller, entry_of(*map, call.context().runner)));
    newest = std::max(newest, naming_of(*map));
  }
  const Revision revision = call.context().ledger.revision();
  const auto respond = [=](const Result<>& marked) {
    // A store that is only full takes no mark until something is deleted, which takes a list.
    if (!marked && !(*may_be_partial && call.control().marked_changes.is_store_full()))
      return call.refuse(marked.error());
    const Revision shown = marked ? newest : call.control().marked_changes.marked();
    call.exchange->respond(json_response(list_of(*listed, shown, revision)));
  };
  call.control().marked_changes.wait_for(newest, respond, /*waits_for_room=*/!*may_be_partial);
}

void get_map(const Call& call) {
  const auto map = find_map(call.visible(), call.parts.front());
  if (!map) return call.refuse(map.error());
  respond_once_marked(call, naming_of(*map),
                      as_shown_to(call.caller, document_of(*map, call.context().runner)));
}

void remove_map(const Call& call) {
  const auto change = call.name_change();
  if (!change) return call.refuse(change.error());
  delete_map(call.context(), *change, call.parts.front(),
             call.replying([](Revision) { return no_content(); }));
}

void put_legend(const Call& call) {
  const auto change = call.name_change();
  if (!change) return call.refuse(change.error());
  if (call.body->size() != 1 || !call.body->contains("legend")) {
    return call.refuse({Problem::bad_input, R"(Send an object with one member, "legend".)"});
  }
  set_legend(
      call.context(), *change, call.parts.front(), call.body->at("legend"),
      call.replying([](Revision revision) { return json_response({{"revision", revision}}); }));
}

void open_upload(const Call& call) {
  const auto opened = [&context = call.context(), caller = call.caller](const std::string& id) {
    Response response = json_response({{"id", id}}, 201);
    response.if_unconfirmed = [&context, caller, id] {
      abandon_untold_upload(context, caller, id);
    };
    return response;
  };
  begin_upload(call.context(), call.caller, call.replying(opened));
}

void put_upload_object(const Call& call) {
  take_into_upload(call, max_object_bytes, 1,
                   [parts = call.parts](Store& store, auto bytes) -> Result<> {
                     if (parts[1] == geojson_name)
                       return fail(Problem::bad_input, "That name is reserved; rename the file.");
                     TRY(check_if_a_page(parts[1], bytes));
                     return put_upload_file(store, upload_folder(parts[0]), parts[1], bytes);
                   });
}

void put_geotiff_piece(const Call& call) {
  const auto number = parse_number<uint32_t>(call.parts[2]);
  if (!number) return call.refuse({Problem::not_found, "A file's pieces are numbered from 0."});
  const auto allowed = check_takes_geotiffs(call.context().settings);
  if (!allowed) return call.refuse(allowed.error());
  take_into_upload(call, upload_piece_bytes, 2, [=, parts = call.parts](Store& store, auto bytes) {
    return put_upload_piece(store, upload_folder(parts[0]), parts[1], *number, bytes);
  });
}

void remove_upload(const Call& call) {
  abandon_upload(call.context(), call.caller, call.parts.front(), call.replying(no_content));
}

}  // namespace patchcensus
