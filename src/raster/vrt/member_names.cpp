#include "raster/vrt/member_names.h"

#include <filesystem>
#include <utility>

#include "grid/class_names.h"
#include "grid/known_legends.h"
#include "raster/files/locations.h"
#include "raster/legend.h"
#include "raster/open_dataset.h"
#include "raster/vrt/sources.h"

namespace patchcensus {
namespace {

class MemberNames {
 public:
  void add_members(const VrtBand& vrt, int depth) {
    if (vrt.has_function) return;
    for (const VrtMember& member : vrt.members) {
      if (member.changes_values || member.mixes_cells) continue;
      if (seen_.emplace(member.path, member.band).second) add_member(member, depth);
    }
  }

  void add_to(Legend& legend) const {
    Legend agreed = names_;
    for (const Code code : in_doubt_) agreed.erase(code);
    if (!conflicts_between(legend, agreed).empty()) return;
    for (const auto& [code, style] : agreed) {
      ClassStyle& own = legend[code];
      if (own.name.empty()) own.name = style.name;
      if (own.colour.empty()) own.colour = style.colour;
    }
  }

  std::set<Code> renamed;  // By a VRT among the members, against its own tiles.

 private:
  // If a member cannot be opened, reading its cells will say why.
  void add_member(const VrtMember& member, int depth) {
    if (const auto inner = open_inner_vrt(member, depth); inner && inner->band != nullptr) {
      Legend legend = read_legend(inner->band);
      MemberNames beneath;
      if (inner->vrt) beneath.add_members(*inner->vrt, depth + 1);
      for (const auto& [code, phrase] : conflicts_between(legend, beneath.names_))
        renamed.insert(code);
      renamed.merge(beneath.renamed);
      beneath.add_to(legend);
      return add(std::move(legend));
    }
    if (!is_worth_opening(member.path)) return;
    pin_member(member.path);
    const auto tile = open_dataset(member.path);
    if (tile && member.band >= 1 && member.band <= GDAL(GDALGetRasterCount)(tile->get())) {
      add(read_legend(GDAL(GDALGetRasterBand)(tile->get(), member.band)));
    }
  }

  [[nodiscard]] bool is_worth_opening(const std::string& path) const {
    const auto is_local = [](const std::string& file) {
      std::error_code absent;
      return std::filesystem::exists(file, absent);
    };
    if (seen_.size() == 1) return true;
    return names_.empty() ? is_local(path + ".vat.dbf") || is_local(path + ".aux.xml")
                          : is_local(path);
  }

  void add(Legend legend) {
    std::erase_if(legend, [](const auto& item) { return item.second.name.empty(); });
    for (const auto& [code, phrase] : conflicts_between(names_, legend)) in_doubt_.insert(code);
    add_legend_of_tile(legend, names_);
  }

  Legend names_;
  std::set<Code> in_doubt_;
  std::set<std::pair<std::string, int>> seen_;
};

}  // namespace

std::set<Code> add_names_of_members(const VrtBand& vrt, Legend& legend) {
  const KeptErrorState kept;
  const ErrorTrap ignored;
  MemberNames names;
  names.add_members(vrt, 0);
  names.add_to(legend);
  std::erase_if(names.renamed, [&](Code code) {
    return !legend.contains(code) || !names_a_class(legend.at(code).name);
  });
  return names.renamed;
}

}  // namespace patchcensus
