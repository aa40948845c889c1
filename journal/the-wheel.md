# The wheel

One wheel of 50 MB holds the program, GDAL, PROJ's data, etcd and NATS, and needs only glibc 2.34 and Python.
Its GDAL comes from rasterio's wheel, because Debian's links libraries that are under the GPL.
It is made from the ordinary build in about half a minute, so the tests make and install it every time.

## The problem

`pip install` gave a package that could not run. The only way to get the program was to compile it on Debian 12.

## Which GDAL

| Option | For | Against |
|---|---|---|
| Debian's, with `auditwheel repair` | It is what the tests use. | Over a hundred libraries. Poppler and x265 are under the GPL, so the wheel could not be under the MIT licence. |
| Compile Debian's source with few drivers | The same version, and our choice of drivers. | A long compilation in every first `./dev test`, and a second build to maintain. Not tried. |
| Depend on rasterio, and load its copy | A smaller wheel. | The user's pip would choose the version of GDAL, and conda's rasterio has no such copy. |
| Copy pyogrio's library | Every vector format. | No netCDF or HDF5, in which some land-cover products come. |
| **Copy rasterio's libraries** | 28 libraries, none under the GPL. Version 1.4.4 has GDAL 3.10.3, as Debian 13 does. | No CSV, FlatGeobuf, KML, GML, file geodatabases or HDF4. |

The program loads GDAL by `dlopen` and calls only its C interface, so it needs no recompiling for another version. A census of a
small GeoTIFF takes 65 ms from the wheel and 115 ms with Debian's GDAL, which has more libraries to load (40 runs each, on a busy machine).

We ran the command line's 447 tests against the wheel's program. Three failed:

- FlatGeobuf is missing, as above.
- On a full disk, GDAL 3.10 lets libtiff print to standard error. We now catch that.
- On an Albers map of the whole Earth, the newer PROJ takes two cells at the edge of the pole's arc to be on the Earth, and the
  test's older PROJ does not.

## One copy of each library

The plain way would bundle Debian's libcurl and OpenSSL for the program, and rasterio's for GDAL. But the dynamic linker looks in
the program's libraries first, so a libssl 3.6 would call functions of a libcrypto 3.0. The program therefore uses rasterio's copies too.
That also drops some twenty libraries that Debian's libcurl needs, such as GnuTLS, Kerberos and LDAP.

That libcurl looks for certificates at Red Hat's path, so the program now finds the system's file itself.

## How old a glibc

Red Hat 9, which many computing centres run, has glibc 2.34. Built on Debian 12, we asked for only two newer symbols: `hypot`, and
`std::condition_variable::wait`. Both have older versions with the same interface, so `deploy/wheel/elf.py` asks for those.
If a change brings in a third, the wheel's tag rises and its test fails.

Going lower was not practical. Debian's etcd and NATS need 2.34, and Debian 11's compiler is too old for this code.
Bundling glibc itself would reach any Linux, but would break `/proc/self/exe` and the system's ways of looking up users and hosts.

## The layout

The program is installed as `bin/patchcensus` itself, with no Python script before it, so R, QGIS and shell loops do not wait for an
interpreter. It finds the rest in `../lib/patchcensus`.

## What we got wrong

We assumed that rasterio's libraries find each other. They do not: they inherit the search path of the module that loads them.
It worked by luck, since they inherited the program's, until `auditwheel` objected.
