// The sets of regions that have a name.
#include "api/documents.h"
#include "api/geojson_body.h"
#include "api/routes.h"
#include "control/maps.h"
#include "control/names.h"
#include "control/region_sets.h"
#include "control/store_layout.h"

namespace patchcensus {
namespace {

// A set is parsed again for each job on it.
constexpr uint64_t max_set_bytes = uint64_t{64} << 20;

Result<RegionSetRecord> record_for(const Call& call, const std::string& text) {
  TRY_ASSIGN(const JsonView geojson, JsonView::of_object(text));
  const JsonView features = geojson["features"];
  size_t count = 0;
  for (auto feature = features.begin(); feature != features.end(); ++feature) ++count;
  if (!features.is_array() || count == 0) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  return RegionSetRecord{.name = call.parts.front(),
                         .owner = call.caller.user,
                         .features = count,
                         .size_bytes = text.size(),
                         .checksum = checksum(text),
                         .stored_ms = call.context().surroundings.wall_clock_ms()};
}

struct Terms {
  NameChange change;
  bool overwrite = false;
};

Result<Terms> terms_of(const Call& call) {
  TRY(check_name("set of regions", call.parts.front()));
  TRY_ASSIGN(const NameChange change, call.name_change());
  TRY_ASSIGN(const bool overwrite, call.target.flag("overwrite"));
  return Terms{change, overwrite};
}

Reply<Revision> replying_with(const Call& call, const RegionSetRecord& set) {
  return call.replying([set](Revision revision) {
    return json_response(document_of(Stored<RegionSetRecord>{set, revision}));
  });
}

// From any thread.
void enter_set(const Call& call, const Terms& terms, const std::string& upload_id,
               Result<RegionSetRecord> set) {
  call.context().loop.after({}, [call, terms, upload_id, set]() mutable {
    if (set) set->upload_id = upload_id;
    const auto reply = [call, upload_id, set](const Result<Revision>& entered) {
      abandon_if_open(call.context(), call.caller, upload_id);
      set ? replying_with(call, *set)(entered) : call.refuse(set.error());
    };
    if (!set) return reply(fail(set.error()));
    call.control().admission.prove_upload(
        call.caller, geojson_key(upload_id), [=](const Result<>& proven) {
          if (!proven) return reply(fail(proven.error()));
          enter_region_set(call.context(), terms.change, *set, terms.overwrite, reply);
        });
  });
}

}  // namespace

void put_region_set(const Call& call) {
  const auto stated = terms_of(call);
  if (!stated) return call.refuse(stated.error());
  with_geojson_body(call, max_set_bytes, [terms = *stated](const Call& held, std::string body) {
    const auto set = record_for(held, body);
    if (!set) return held.refuse(set.error());
    const auto text = std::make_shared<const std::string>(std::move(body));
    const auto store_in = [held, terms, set, text](const Result<std::string>& upload) {
      if (!upload) {
        return refuse_region_set(held.context(), terms.change, *set, upload.error(),
                                 replying_with(held, *set));
      }
      held.exchange->end_turn();
      held.services.bulk.post(held.caller.user, [=] {  // Never dropped: it closes the upload.
        const auto written = write_region_set(held.context().store, *upload, *text);
        enter_set(held, terms, *upload, written ? set : fail(written.error()));
      });
    };
    held.run_in_turn([=] { begin_brief_upload(held.context(), held.caller, store_in); });
  });
}

void list_region_sets(const Call& call) {
  Json sets = Json::array();
  for (const auto& [name, set] : call.context().live().region_sets) {
    sets.push_back(document_of(set));
  }
  call.exchange->respond(
      json_response({{"regions", sets}, {"revision", call.context().ledger.revision()}}));
}

void get_region_set(const Call& call) {
  const auto set = find_region_set(call.context().live(), call.parts.front());
  if (!set) return call.refuse(set.error());
  // For the stored object, and for the text that is copied out of it.
  const auto reserved = call.reserve(2 * set->record.size_bytes);
  if (!reserved) return call.refuse(reserved.error());
  call.run_bulk([call, set] {
    auto text = read_region_set(call.context().store, set->record);
    if (!text) return call.refuse(text.error());
    call.exchange->respond({200, {{"Content-Type", "application/geo+json"}}, std::move(*text)});
  });
}

void remove_region_set(const Call& call) {
  const auto change = call.name_change();
  if (!change) return call.refuse(change.error());
  delete_region_set(call.context(), *change, call.parts.front(),
                    call.replying([](Revision) { return Response{204}; }));
}

}  // namespace patchcensus
