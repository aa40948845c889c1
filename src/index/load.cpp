#include "index/load.h"

#include "base/room.h"
#include "index/map_index.h"
#include "index/prepared_sums.h"

namespace patchcensus {
namespace {

using namespace fold;

// Returns those that keep their code, and have it to themselves.
Mask read_classes(Reader& in, const FoldQuery& query, LoadedFold& fold) {
  auto& code_of = fold.code_of_class;
  code_of.fill(no_data);
  const size_t classes = in.number_up_to(max_classes);
  Mask untouched = 0;
  for (size_t i = 0; i < classes; ++i) {
    const int64_t code = in.signed_number();
    const uint64_t cells = in.number();
    in.require(code >= min_code && code <= max_code);
    code_of[i] = in.ok() ? reclassed(query.reclass, static_cast<Code>(code)) : no_data;
    if (!query.only.empty() && std::ranges::count(query.only, code_of[i]) == 0)
      code_of[i] = no_data;
    if (code_of[i] == no_data) fold.no_data_cells += cells;
    if (code_of[i] == code && i < rare_bit) untouched |= Mask{1} << i;
  }
  fold.merged_with = {};
  const size_t with_bits = std::min<size_t>(classes, rare_bit);
  for (size_t a = 0; a < with_bits; ++a) {
    if (code_of[a] == no_data) continue;
    Mask& merged = fold.merged_with[a] = query.rule == Connectivity::eight ? corners : 0;
    for (size_t b = 0; b < with_bits; ++b) merged |= Mask{code_of[a] == code_of[b]} << b;
    if (std::ranges::count(std::span(code_of).first(classes), code_of[a]) > 1)
      untouched &= ~(Mask{1} << a);
  }
  return untouched;
}

void read_edges(Reader& in, LoadedFold& fold) {
  fold.edges.clear();
  for (size_t count = in.count(); count > 0; --count) {
    const Code a = fold.code_of_class[in.number_up_to(max_classes)];
    const Code b = fold.code_of_class[in.number_up_to(max_classes)];
    const Edge edge{std::min(a, b), std::max(a, b), in.number(), in.number(), in.number()};
    if (a != b) fold.edges.push_back(edge);
  }
}

bool condition_holds(const Group& group, const LoadedFold& fold, Connectivity rule) {
  if ((group.in & rare) != 0) [[unlikely]] {
    const Code code = fold.code_of_class[group.in & 0xff];
    return code != no_data && code == fold.code_of_class[group.in >> 8 & 0xff] &&
           ((group.in & corners) == 0 || rule == Connectivity::eight);
  }
  const Mask merged = fold.merged_with[std::countr_zero(group.in | rare)];
  return ((group.in & ~merged) | (group.out & merged)) == 0;
}

bool is_well_formed(const Group& group, bool on_ground) {
  if (group.kind == Kind::sums) return group.size_bytes() == sizeof(PreparedSums);
  if (group.kind == Kind::totals) return group.size_bytes() == sizeof(PreparedTotals);
  const bool has_ground = on_ground && !has_pairs(group.kind);
  return group.kind < Kind::sums && group.count > 0 && group.ground_bytes <= sizeof(uint64_t) &&
         (group.ground_bytes > 0) == has_ground;
}

// Lists the groups that the job takes, with their offsets among the records. Returns the size of
// all records. Which groups are taken is hard to predict, so 64 are judged without a branch.
uint64_t choose_groups(Reader& in, const FoldQuery& query, Mask untouched, LoadedFold& fold) {
  const std::string_view bytes = in.raw(in.count() * sizeof(Group));
  const auto group_at = [&](size_t i) {
    Group group;
    std::memcpy(&group, bytes.data() + i * sizeof group, sizeof group);
    return group;
  };
  fold.groups.clear();
  fold.with_totals = 0;
  uint64_t offset = 0;
  for (size_t at = 0, count = bytes.size() / sizeof(Group); at < count; at += 64) {
    std::array<uint32_t, 64> offsets;
    uint64_t taken = 0;
    for (size_t i = 0, end = std::min<size_t>(64, count - at); i < end; ++i) {
      const Group group = group_at(at + i);
      const bool holds = condition_holds(group, fold, query.rule);
      taken |= (uint64_t{holds} | uint64_t{group.kind <= Kind::hubs} |
                uint64_t{group.kind == Kind::totals})
               << i;
      offsets[i] = static_cast<uint32_t>(offset);
      offset += group.size_bytes();
    }
    for (; taken != 0; taken &= taken - 1) {
      const size_t i = std::countr_zero(taken);
      const Group group = group_at(at + i);
      if (query.is_for_rim && (group.kind == Kind::firsts || group.kind > Kind::links)) continue;
      in.require(is_well_formed(group, fold.on_ground));
      if (group.kind == Kind::totals) {
        const Mask own = group.in ^ (query.rule == Connectivity::eight ? corners : 0);
        if (!fold.takes_sums || !std::has_single_bit(own) || (own & untouched) == 0) continue;
        fold.with_totals |= own;
      }
      if (group.kind != Kind::sums || fold.takes_sums) fold.groups.push_back({group, offsets[i]});
    }
  }
  std::erase_if(fold.groups, [&](const LoadedFold::TakenGroup& each) {
    return each.group.kind >= Kind::closed && each.group.kind <= Kind::sums &&
           fold.has_totals_for(each.group);
  });
  return offset;
}

struct StoredRecords {
  uint64_t offset = 0;  // In the file.
  uint64_t size_bytes = 0;
  std::string_view checksums;
};

// Requires: `begin` is the start of a page.
bool read_pages(const ReadAt& read_at, const StoredRecords& records, uint64_t begin, uint64_t end,
                char* into) {
  if (!read_at(records.offset + begin, {into, end - begin})) return false;
  Reader checksums(records.checksums.substr(begin / page_bytes * sizeof(uint64_t)));
  for (uint64_t at = begin; at < end; at += page_bytes) {
    const std::string_view page(into + (at - begin), std::min(page_bytes, end - at));
    if (checksum(page) != checksums.fixed<uint64_t>()) return false;
  }
  return true;
}

// Reads the pages that the chosen groups touch, and points the groups at them. Neighbouring pages
// become one read. Room is made only for those, since a thread pays for each page that it touches.
bool read_groups(const ReadAt& read_at, const StoredRecords& records, LoadedFold& fold) {
  uint64_t filled = LoadedFold::slack_bytes;
  uint64_t begin = 0;
  uint64_t end = 0;
  if (const size_t most = records.size_bytes + 2 * filled; fold.bytes.capacity() < most) {
    fold.bytes.clear();  // Or they would be copied.
    fold.bytes.reserve(most + most / 4);
  }
  const auto read_stretch = [&] {
    make_room(fold.bytes, filled + end - begin + LoadedFold::slack_bytes);
    return read_pages(read_at, records, begin, end, &fold.bytes[filled]);
  };
  for (auto& [group, offset] : fold.groups) {
    if (fold.leaves_out(group)) continue;
    if (const uint64_t page = offset / page_bytes * page_bytes; page > end) {
      if (!read_stretch()) return false;
      filled += end - begin;
      begin = page;
    }
    const bool is_in_sums = group.kind == Kind::summed && fold.takes_sums;
    const uint64_t last = offset + (is_in_sums ? group.plain_bytes() : group.size_bytes());
    end = std::min<uint64_t>(records.size_bytes, divide_up(last, page_bytes) * page_bytes);
    offset = static_cast<uint32_t>(filled + offset - begin);
  }
  return read_stretch();
}

std::optional<Header> read_header(const ReadAt& read_at) {
  std::array<char, header_bytes> sealed{};
  if (!read_at(0, sealed)) return std::nullopt;
  const auto body = unseal(tag, {sealed.data(), sealed.size()});
  return body ? std::optional(Reader(*body).fixed<Header>()) : std::nullopt;
}

}  // namespace

FoldState load_fold(const ReadAt& read_at, uint64_t identity, const FoldQuery& query,
                    LoadedFold& fold) {
  const auto header = read_header(read_at);
  if (!header || header->identity != identity || header->directory_bytes > most_bytes) {
    return FoldState::damaged;
  }
  if (header->directory_bytes == 0) return FoldState::noise;
  thread_local std::vector<char> room;
  make_room(room, header->directory_bytes);
  const std::string_view directory(room.data(), header->directory_bytes);
  if (!read_at(header_bytes, {room.data(), directory.size()}) ||
      checksum(directory) != header->directory_checksum) {
    return FoldState::damaged;
  }

  Reader in(directory);
  const auto units = in.fixed<SumsUnits>();
  fold.takes_sums = query.sums_for != nullptr && units == units_of(*query.sums_for);
  fold.on_ground = in.number_up_to(1) != 0;
  fold.no_data_cells = in.number();
  for (uint32_t& runs : fold.rim_runs) runs = in.number_up_to(pack_side);
  const Mask untouched = read_classes(in, query, fold);
  read_edges(in, fold);
  StoredRecords records{header_bytes + directory.size(), choose_groups(in, query, untouched, fold)};
  records.checksums = in.raw(divide_up(records.size_bytes, page_bytes) * sizeof(uint64_t));
  const bool is_sound =
      in.finished() && records.size_bytes <= most_bytes && read_groups(read_at, records, fold);
  return is_sound ? FoldState::loaded : FoldState::damaged;
}

}  // namespace patchcensus
