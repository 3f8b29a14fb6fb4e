"""`get --points` reads a spreadsheet's CSV as its cells, or names the cause."""

import codecs

from lab import Lab, expect
from lab.points import get_points, profiles, up_with_places


def test_points_splits_a_quoted_cell(lab: Lab) -> None:
    cluster = up_with_places(lab)
    for content in (b'"1,010",9\r\n', b'"1,010"\t9\r\n', b'"1,010";9\r\n', b'"1,010"\r\n'):
        got, places = get_points(cluster, content)
        expect(got.code != 0 and "line 1" in got.err and "'1,010'" in got.err, (got, places))


def test_points_refuses_csv_utf_8(lab: Lab) -> None:
    cluster = up_with_places(lab)
    for content in (b"1010,9\r\n3,17\r\n", b'"1010","9"\r\n"3","17"\r\n', b"1010;9\r\n3;17"):
        got, places = get_points(cluster, codecs.BOM_UTF8 + content)
        expect(places == profiles((1010, 9), (3, 17)), got)


def test_points_in_utf_16_are_named(lab: Lab) -> None:
    got, _ = get_points(up_with_places(lab), "1010\t9\r\n".encode("utf-16"))
    expect(got.code != 0 and "is not UTF-8 text" in got.err, got)


def test_points_with_a_last_separator_name_the_empty_cell(lab: Lab) -> None:
    got, _ = get_points(up_with_places(lab), b"1010,9,\r\n")
    expect(got.code != 0 and "a cell without an index" in got.err, got)


def test_points_joins_digits_around_a_quote(lab: Lab) -> None:
    cluster = up_with_places(lab)
    for content in (b'"1""2"', b'1"2"', b'"1"2,3'):
        got, places = get_points(cluster, content)
        expect(got.code == 1 and "a quote inside a cell" in got.err, places)
    assert get_points(cluster, b'"1" "2"')[1] == profiles((1, 2))
