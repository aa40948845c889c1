#include "raster/vrt/stray_zeros.h"

#include <algorithm>
#include <iterator>

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/open_dataset.h"
#include "raster/vrt/member_values.h"
#include "raster/vrt/other_mosaics.h"

namespace patchcensus {
namespace {

// Where a VRT stands within the one that was named.
struct Nesting {
  const std::string& file_name;
  bool has_no_data = false;  // Of that file.
  int depth = 0;
  bool gaps_are_placed = true;  // Whether read_mosaic knows where this one's gaps end up.
};

// `option` is how the tool that made this VRT sets a no-data value. We suggest --nodata only if the
// file has no no-data value of its own, which --nodata would turn into a class.
tl::unexpected<Error> unmarked_gaps(GDALRasterBandH band, const Nesting& nesting,
                                    std::string_view option) {
  const std::string path = text_of(GDAL(GDALGetDescription)(GDAL(GDALGetBandDataset)(band)));
  return fail(Problem::bad_input,
              "The gaps of {} would count as class 0, since {} has no no-data value; {} "
              "with {} VALUE, where VALUE fits the cells' type and is not a class{}.",
              nesting.file_name, nesting.depth == 0 ? "it" : shown_name_of(path),
              stands_in_for_a_mosaic(path) ? "join its tiles" : "make that again", option,
              nesting.has_no_data ? ""
                                  : ", or pass --nodata 0 if 0 is no class, or --nodata none if "
                                    "there are no gaps");
}

// A member that hides some of its cells leaves gaps too, and we cannot tell where.
bool has_unplaced_gaps(const std::vector<MosaicMember>& members, const Rect& whole, bool placed) {
  if (placed && std::ranges::all_of(members, &MosaicMember::opaque)) return false;
  std::vector<MosaicMember> opaque;
  std::ranges::copy_if(members, std::back_inserter(opaque), &MosaicMember::opaque);
  const std::vector<Rect> gaps = view_of(whole, opaque).gaps;
  if (!placed) return !gaps.empty();
  return std::ranges::any_of(gaps, [&](const Rect& gap) {
    return !std::ranges::all_of(view_of(gap, members).members, &MosaicMember::opaque);
  });
}

Result<> check_band(GDALRasterBandH band, const MaybeMosaic& members, const Nesting& nesting);

Result<> check_member(const MosaicMember& member, Nesting nesting) {
  if (member.hides_zeros) return {};
  if (!nesting.gaps_are_placed && !member.needed.empty()) {
    // Only GDAL will read it, so there is no later chance to look.
    const auto opened = open_dataset(member.path);
    if (opened) TRY(check_size(member, opened->get()));
    if (opened) TRY(check_is_as_named(member, opened->get()));
  }
  const Dataset dataset = open_if_vrt(member);
  if (!dataset) return {};
  if (++nesting.depth > deepest_nesting) {
    return fail(Problem::bad_input,
                "{} names itself, or holds VRTs within VRTs more than {} deep; build one VRT "
                "directly from the files that hold the cells.",
                nesting.file_name, deepest_nesting);
  }
  nesting.gaps_are_placed &= !member.inner.empty();
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset.get(), member.band);
  return check_band(band, read_mosaic(band), nesting);
}

Result<> check_band(GDALRasterBandH band, const MaybeMosaic& members, const Nesting& nesting) {
  if (nodata_of(band) == 0) return {};
  if (!members) {
    const auto warp = read_warp(band);
    if (!warp) return {};
    if (!warp->marks_gaps) return unmarked_gaps(band, nesting, "gdalwarp -dstnodata");
    return check_member(warp->source, nesting);
  }
  if (!marks_gaps(band) && has_unplaced_gaps(*members, rect_of(band), nesting.gaps_are_placed)) {
    return unmarked_gaps(band, nesting, "gdalbuildvrt -vrtnodata");
  }
  for (const MosaicMember& member : *members) TRY(check_member(member, nesting));
  return {};
}

}  // namespace

Result<> check_for_stray_zeros(GDALRasterBandH band, const MaybeMosaic& members,
                               const std::string& file_name) {
  return check_band(band, members, {file_name, nodata_of(band) && marks_gaps(band)});
}

}  // namespace patchcensus
