! Arguments that gfortran hands over in unusual ways are read rightly, or refused.
module mesh
  implicit none
  type :: cell
    integer :: id, neighbour
  end type
  type :: axis
    character(4) :: name
    character(8) :: units
  end type
  character(:), allocatable :: deferred(:)
contains
  subroutine names_of(axes, names)
    type(axis), target, intent(in) :: axes(:)
    character(4), pointer, intent(out) :: names(:)
    names => axes%name
  end subroutine

  subroutine components_of(cells, ids)
    type(cell), target, intent(in) :: cells(:)
    integer, pointer, intent(out) :: ids(:)
    ids => cells%id
  end subroutine
end module

program handed_over
  use checks
  use mesh
  implicit none
  call associated_attribute()
  call pointers_to_components()
  call sections_of_pointers()
  call texts()
  call last_bound_of_minus_one()
contains

  ! fortran_list_attribute_misread
  subroutine associated_attribute()
    real(real64) :: latitude(3, 4)
    type(sluice_attribute) :: attribute
    type(sluice_list) :: list
    integer :: n, ids(2, 3), got(3)
    ids = reshape([3, 0, 1, 0, 2, 0], [2, 3])
    latitude = reshape([(n, n=1, 12)], [3, 4])
    call begin("associated")
    call layout%set_array("x", sluice_int32, status, [3]); call ok()
    associate (column => latitude(1, :), owned => ids(1, :))
      call layout%set_attribute("latitude", column, status); call ok()
      call list%create(owned, status); call ok()
    end associate
    call writer%put(0, "x", [30, 10, 20], status, declaration=layout, list=list); call ok()
    call open_next()
    call step%attribute("latitude", attribute, status); call ok()
    call expect(all(attribute%reals == latitude(1, :)), "an associate name has its own values")
    call step%get("x", got, status); call ok()
    call expect(all(got == [10, 20, 30]), "so has one that is made a list")
  end subroutine

  logical function misplaced()
    misplaced = status%code == sluice_invalid_argument .and. index(status%message, "misplaces") > 0
  end function

  subroutine pointers_to_components()
    type(cell), target :: cells(2) = [cell(2, 7), cell(3, 9)]
    integer, pointer :: ids(:)
    type(sluice_list) :: list
    type(sluice_array) :: array
    type(sluice_attribute) :: attribute
    integer :: corner(1, 1), row(3), whole(2, 3)

    call components_of(cells, ids)
    call begin("components")
    call layout%set_array("a", sluice_int32, status, ids, fill=0)
    if (misplaced()) call layout%set_array("a", sluice_int32, status, cells%id, fill=0)
    call ok()
    call layout%set_array("b", sluice_int32, status, [3], fill=0); call ok()
    call layout%set_attribute("ids", ids, status)
    if (misplaced()) call layout%set_attribute("ids", cells%id, status)
    call ok()
    associate (named => cells%id)
      call list%create(named, status)
    end associate
    if (misplaced()) call list%create(ids, status)
    if (misplaced()) call list%create(cells%id, status)
    call ok()
    corner = 5
    call writer%put(0, "a", corner, status, ids, layout, seal=.false.)
    if (misplaced()) call writer%put(0, "a", corner, status, cells%id, layout, seal=.false.)
    call ok()
    call writer%put(0, "b", [20, 30], status, list=list); call ok()

    call open_next()
    call step%inquire("a", array, status); call ok()
    call expect(all(array%shape == [2, 3]), "the shape is the ids")
    call step%get("a", whole, status); call ok()
    call expect(whole(2, 3) == 5, "a put starts at the ids")
    corner = 0
    call step%get("a", corner, status, ids)
    if (misplaced()) call step%get("a", corner, status, cells%id)
    call ok()
    call expect(all(corner == 5), "a get starts at the ids")
    call step%get("b", row, status); call ok()
    call expect(all(row == [0, 20, 30]), "the list is the ids")
    call step%attribute("ids", attribute, status); call ok()
    call expect(all(attribute%integers == [2, 3]), "the numbers are the ids")
  end subroutine

  ! fortran_piece_of_pointers_section
  subroutine sections_of_pointers()
    type(cell), target :: cells(4)
    integer, pointer :: ids(:)
    integer :: last

    call components_of(cells, ids)
    call begin("sections")
    call layout%set_array("a", sluice_int32, status, [3]); call ok()
    call writer%put(0, "a", [5, 5, 5], status, declaration=layout); call ok()
    call open_next()
    do last = 2, 4
      cells = cell(0, 7)
      call step%get([sluice_piece("a", ids(2:last))], status)
      call expect(misplaced() .or. all(cells(2:last)%id == 5), "a piece is filled, or refused")
      call expect(cells(1)%id == 0 .and. all(cells%neighbour == 7), "it changes nothing else")
      cells = cell(0, 7)
      call step%get("a", ids(2:last), status)
      call expect(misplaced() .or. all(cells(2:last)%id == 5), "a section is filled, or refused")
      call expect(cells(1)%id == 0 .and. all(cells%neighbour == 7), "that changes nothing else")
    end do
  end subroutine

  ! fortran_texts_misread
  subroutine texts()
    type(axis), target :: axes(2) = [axis("lon", "east"), axis("lat", "north")]
    character(4), pointer :: names(:)
    character(4) :: spaced(3) = ["lon", "   ", "lat"]
    type(sluice_array) :: array
    type(sluice_attribute) :: attribute
    integer :: n

    call names_of(axes, names)
    deferred = ["lon", "lat"]
    call begin("texts")
    call layout%set_array("1", sluice_int32, status, [1, 1], dims=names)
    if (misplaced()) call layout%set_array("1", sluice_int32, status, [1, 1], dims=axes%name)
    call ok()
    call layout%set_attribute("1", names, status)
    if (misplaced()) call layout%set_attribute("1", axes%name, status)
    call ok()
    associate (strided => spaced(::2))
      call layout%set_array("2", sluice_int32, status, [1, 1], dims=strided); call ok()
      call layout%set_attribute("2", strided, status); call ok()
    end associate
    call layout%set_array("3", sluice_int32, status, [1, 1], dims=deferred); call ok()
    call layout%set_attribute("3", deferred, status); call ok()
    call layout%set_attribute("one", trim(names(2))//"itude", status); call ok()
    call layout%set_attribute("none", deferred(2:1), status); call sent_to_empty_texts()
    call layout%set_attribute("none", pack(spaced, spaced == "time"), status); call sent_to_empty_texts()
    n = command_argument_count()
    call layout%set_attribute("none", spaced(3:n + 1), status); call sent_to_empty_texts()
    call layout%set_attribute("none", spaced(:n - 1), status); call sent_to_empty_texts()
    call layout%set_empty_texts("none", status); call ok()
    call layout%set_empty_texts("nothing", status, array="1"); call ok()
    call writer%seal(0, status, layout); call ok()

    call open_next()
    do n = 1, 3
      call step%inquire(achar(48 + n), array, status); call ok()
      call expect(all(array%dims == ["lon", "lat"]), "the axes have their names")
      call step%attribute(achar(48 + n), attribute, status); call ok()
      call expect(all(attribute%texts == ["lon", "lat"]), "the texts are the names")
    end do
    call step%attribute("one", attribute, status); call ok()
    call expect(attribute%text == "latitude" .and. .not. attribute%is_list, "one text is no list")
    call step%attribute("none", attribute, status); call ok()
    call expect(size(attribute%texts) == 0, "a list may be empty")
    call step%attribute("nothing", attribute, status, array="1"); call ok()
    call expect(attribute%is_text .and. attribute%is_list .and. size(attribute%texts) == 0, &
                "so may an array's")
  end subroutine

  subroutine sent_to_empty_texts()
    call expect(status%code == sluice_invalid_argument, "an empty list of texts is refused")
    call expect(index(status%message, "set_empty_texts") > 0, "the refusal names the other call")
  end subroutine

  ! fortran_upper_bound_refused
  subroutine last_bound_of_minus_one()
    integer, allocatable, target :: halo(:, :), none(:, :), back(:, :)
    type(cell), allocatable, target :: cells(:, :)
    allocate (halo(2, -2:-1), none(2, 0:-1), back(2, -2:-1))
    halo(:, :) = reshape([1, 2, 3, 4], [2, 2])
    call begin("bounds")
    call layout%set_array("t", sluice_int32, status, [2, 2]); call ok()
    call writer%put(0, [sluice_piece("t", halo), sluice_piece("t", none)], status, layout); call ok()
    call open_next()
    call step%get([sluice_piece("t", back)], status); call ok()
    call expect(all(back == halo), "bounds make no difference")
    allocate (cells(2, -2:-1), source=cell(0, 0))
    call step%get([sluice_piece("t", cells%neighbour)], status)
    call expect(misplaced() .or. all(cells%neighbour == halo), "components are filled, or refused")
    call expect(all(cells%id == 0), "other components are left alone")
  end subroutine

end program
