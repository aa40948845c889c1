"""QGIS asks about fill in its own words, and passes on the answer."""

from sample_maps import disc, save, squares

from ..qgis_scripts import run_in_qgis


def test_fill_answers_the_question_about_padding(tmp_path):
    save("map.tif", squares([1, 2, 3]) * disc())
    question, left_out, counted, background = run_in_qgis(tmp_path, """
        def classes(**more):
            job = dict(INPUT="map.tif", METRICS="pland", CLASSES="TEMPORARY_OUTPUT", LANDSCAPE="TEMPORARY_OUTPUT", **more)
            try:
                output = processing.run("patchcensus:census", job)["CLASSES"]
            except core.QgsProcessingException as error:
                return str(error)
            layer = core.QgsVectorLayer(output) if isinstance(output, str) else output
            return [feature["class"] for feature in layer.getFeatures()]
        print(json.dumps([classes(), classes(FILL=0), classes(FILL="none"), classes(RECLASS="0=background")]), flush=True)
        os._exit(0)
    """)
    assert "give FILL=0 to leave it out, or FILL=none to count it" in question
    assert (left_out, counted, background) == ([1, 2, 3], [0, 1, 2, 3], [1, 2, 3])
