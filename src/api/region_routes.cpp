// The sets of regions that have a name.
#include "api/documents.h"
#include "api/geojson_body.h"
#include "api/routes.h"
#include "base/names.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
#include "control/region_sets.h"
#include "control/store_layout.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// A set is parsed again for each job on it.
constexpr uint64_t max_set_bytes = uint64_t{64} << 20;

// A page that is listed twice would take more memory than the set's size allows for.
Result<size_t> count_in_directory(const std::string& bytes) {
  const PagedSet set = decode_paged_set(bytes).value_or(PagedSet());
  std::set<uint64_t> distinct;
  for (const SetPage& page : set.pages) distinct.insert(page.checksum);
  if (set.region_count() > 0 && !set.names.empty() && distinct.size() == set.pages.size() &&
      set.kind == Features::polygons) {
    return set.region_count();
  }
  return fail(Problem::bad_input, "With an upload, the body must be the directory of its pages.");
}

Result<size_t> count_in_geojson(const std::string& text) {
  TRY_ASSIGN(const JsonView geojson, JsonView::of_object(text));
  const JsonView features = geojson["features"];
  size_t count = 0;
  for (auto feature = features.begin(); feature != features.end(); ++feature) ++count;
  if (!features.is_array() || count == 0) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  return count;
}

// The one that holds the set's pages. Empty for GeoJSON.
std::string upload_named_by(const Call& call) {
  return call.target.text("upload");
}

Result<RegionSetRecord> record_for(const Call& call, const std::string& text) {
  const bool is_paged = !upload_named_by(call).empty();
  TRY_ASSIGN(const size_t count, is_paged ? count_in_directory(text) : count_in_geojson(text));
  TRY_ASSIGN(const bool is_private, call.target.flag("private"));
  return RegionSetRecord{.name = call.parts.front(),
                         .owner = call.caller.user,
                         .features = count,
                         .size_bytes = text.size(),
                         .checksum = checksum(text),
                         .stored_ms = call.context().surroundings.wall_clock_ms(),
                         .is_paged = is_paged,
                         .is_private = is_private};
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
  return call.replying([&context = call.context(), set](Revision revision) {
    Stored<RegionSetRecord> entered{set, revision};
    const auto* now = find_in(context.live().region_sets, set.name);
    if (now && now->record.is_private && now->record.checksum == set.checksum) {
      entered.record.is_private = true;
      entered.record.owner = now->record.owner;
    }
    return json_response(document_of(entered));
  });
}

void find_or_begin_upload(const Call& call, const Reply<std::string>& reply) {
  const std::string id = upload_named_by(call);
  if (id.empty()) return begin_brief_upload(call.context(), call.caller, reply);
  const auto found = find_upload(call.context().live(), call.caller, id);
  if (!found) return reply(fail(found.error()));
  if (!found->record.is_brief) return reply(id);
  reply(fail(Problem::bad_input, "That upload is a node's own; begin one with POST /v1/uploads."));
}

Result<RegionSetRecord> write_set(Store& store, const std::string& upload_id,
                                  const std::string& body, RegionSetRecord set) {
  if (set.is_paged) {
    TRY_ASSIGN(set.size_bytes, write_directory(store, upload_id, body));
  } else {
    TRY(write_region_set(store, upload_id, body));
  }
  return set;
}

Response refusal_of_set(const Error& error) {
  if (error.problem != Problem::damaged) return problem_response(error);
  Response refusal =
      problem_response(400, "The upload lacks a page of the set; send all of it again.");
  refusal.missing_key = missing_object_of(error);
  return refusal;
}

// From any thread.
void enter_set(const Call& call, const Terms& terms, const std::string& upload_id,
               Result<RegionSetRecord> set) {
  call.context().loop.after({}, [call, terms, upload_id, set]() mutable {
    if (set) set->upload_id = upload_id;
    const auto reply = [call, upload_id, set](const Result<Revision>& entered) {
      if (upload_named_by(call).empty()) abandon_if_open(call.context(), call.caller, upload_id);
      set ? replying_with(call, *set)(entered)
          : call.exchange->respond(refusal_of_set(set.error()));
    };
    if (!set) return reply(fail(set.error()));
    const auto enter = [=](const Result<>& proven) {
      if (!proven) return reply(fail(proven.error()));
      enter_region_set(call.context(), terms.change, *set, terms.overwrite, reply);
    };
    prove_for_a_client(call.context(), enter, {call.caller.user, {geojson_key(upload_id)}});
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
        enter_set(held, terms, *upload, write_set(held.context().store, *upload, *text, *set));
      });
    };
    held.run_in_turn([=] { find_or_begin_upload(held, store_in); });
  });
}

void list_region_sets(const Call& call) {
  Json sets = Json::array();
  for (const auto* set : call.visible().region_sets()) {
    sets.push_back(as_shown_to(call.caller, document_of(*set)));
  }
  call.exchange->respond(
      json_response({{"regions", sets}, {"revision", call.context().ledger.revision()}}));
}

void get_region_set(const Call& call) {
  const auto set = call.visible().region_set(call.parts.front());
  if (!set) return call.refuse(set.error());
  call.run_bulk([call, set] {
    auto text = read_region_set(call.context().store, set->record, call.reserver());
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
