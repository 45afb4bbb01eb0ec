var De=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new De(e)}var ou="6368616e6e656c";function Gs(r){return r.endsWith(`${ou}00`)?"SinceJoin":r.endsWith(`${ou}01`)?"Full":null}function ne(r){return Gs(r)!==null}function vp(r,e){return`${r.slice(0,48)}${ou}${e===
"Full"?"01":"00"}`}function kp(r){if(r.kind==="Expire")return r.retention_s>0;if(r.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Missing","Upgrade"].includes(r.kind);let e=r.value;return e.
kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function ya(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var xa=r=>r?`"${r}" `:"";function Qr(r,e=""){if(typeof r!="number")throw new TypeError(xa(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(xa(e)+"expected integer >= 0, got "+r);return r}function Ep(r,e=""){if(typeof r!="boolean")throw new TypeError(xa(e)+"expected boolean, got type="+typeof r);return r}function ar(r,e,t=""){if(ya(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Qr(
e,"length");let n=ya(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=xa(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function iu(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Op(r,e){ar(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function ba(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function au(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Ap=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",xb=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function ze(r){if(ar(r),Ap)return r.toHex();
let e=[],t="";for(let n of r)e.push(xb[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Sp(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Ce(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Ap)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Sp(r.charCodeAt(o)),a=Sp(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function kt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];ar(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function cu(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function bb(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function lu(r,e){return bb((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function zs(r=32){Qr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var fu=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var uu=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),Mp=Int8Array.from({length:128},(r,e)=>uu.indexOf(e)),vb=54e4,cr=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=vb+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(uu[s>>4],uu[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new De("Malformed")}},qo=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Mp[e.
charCodeAt(o)]??-1)<<4|(Mp[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:Hr(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(r,e){let t=new qo;return r.write(t,e),t.finish()}function Le(r,e){let t=new cr(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function Rp(r,e){let t=new cr(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Tp(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var mt=Tp(1),C=Tp(4),I={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function St(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Se=St(
!1,!0),ct={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},kb=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Sb=new TextEncoder;function Hr(r){return Sb.encode(r)}
var me={read(r){try{return kb.decode(r.take(r.length()))}catch{throw new De("Malformed")}},write:(r,e)=>r.text(e)};function Cn(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function N(r){return{read:e=>Se.read(e)?r.read(e):null,write(e,t){Se.write(e,t!==null),t!==null&&r.write(e,t)}}}function M(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function ce(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Cp(r,e){let t=M(ce(me,r),e),n=([s])=>ze(se(me,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function E(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Ko(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function en(r,e){let[t,n]=[St(0,1,2),N(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function Pr(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var $o={value:St()};function de(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:E(s)})),t=St(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var[Eb,Ob]=[16,1024],Ab=E({tag:mt,value:ct}),Lp=M(Ab,Eb),hu={read(r){let e=Lp.read(r),t=e.every(({tag:n,value:s},o)=>s.length>0&&n>(e[o-1]?.tag??-1));return x(t&&e.reduce((n,{value:s})=>n+s.length,0)<=
Ob,"Malformed"),e},write:Lp.write};var Xs=4,Ur=1,Ip=2,lt=3,zo=4,Ln=1,Vo=6,v=Cn(32),B=Cn(32),Oe=Cn(64),Qe=Cn(16),ue="00".repeat(32);function ie(r){return E({value:r,signature:Oe})}var du=St("Member","Moderator","Owner"),is=St("SinceJoin",
"Full"),va=E({name:me,home:N(B)}),pu=de({Salt:{value:Qe},Hash:{value:v}}),Wo=E({position:I,cover:pu}),mu=Cn(16),Mb=de({Homeless:{},Home:{home:B},Demoted:{home:N(B),demoted:I},Named:{home:N(B),demoted:N(
I),naming:Wo},Keyed:{home:N(B),demoted:N(I),naming:N(Wo),recovery:mu,number:C}}),Dr=Pr(E({role:du,joined:I,joined_at:C,floor:I,name:me,end:Mb}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,joined:e,
joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:l}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l}})=>{let f=u=>({role:r,joined:e,joined_at:t,
floor:n,name:s,end:u});return f(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),_p=E({expires:C,uses:N(C)}),Rb=E({maker:B,position:I,use:de({Link:{},Offer:{},Gated:{gate:E({is_paused:Se,per_minute:N(C)})}})}),ka=Pr(E({expires:C,end:en(C,Rb)}),({expires:r,
end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,
origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),gu=E({user:B,time:C}),Tb=E({read_only:Se,
slow_s:C,no_circles:Se,guarded:Se,heir:N(B),closed:Se}),wu={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1,locked:!1},Cb=E({locked:Se,extensions:hu}),Lb=E({losses:M(I,1024),name:en(
Wo,Cb),topic:N(Wo),rules:Tb}),Sa=Pr(E({name:me,topic:me,full_since:N(I),retention_s:N(C),keys_open:Se,keys:Cp(ct,128),end:en(I,en(gu,Lb))}),({end:[r,e],...t})=>{let n=e?.[1],s=n?.name[1];return{...t,seal:r,
format:s?zo:n?lt:e?Ip:Ur,closed:e?.[0]??null,losses:n?.losses??[],namings:[n?.name[0]??null,n?.topic??null],rules:n?{...n.rules,locked:s?.locked??!1}:wu,extensions:s?.extensions??[]}},({seal:r,format:e,
closed:t,losses:n,namings:[s,o],rules:i,extensions:a,...c})=>{let l=e>lt?{locked:i.locked,extensions:a}:void 0,f=e>Ip?{losses:n,name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[r,e>Ur?[t,f]:void 0]}}),
Ea=E({name:me,naming:N(Wo),created:I,is_archived:Se,extensions:hu}),Go=E({settings:v,roster:v,members:I,bans:v,invites:v}),Vs=1n<<56n,Ys={read(r){let e=Go.read(r),t=e.members/Vs;x(t<8n,"Malformed");let n=(o,i,a)=>{
let c=t&o?i.read(r):a;return x(!(t&o)||c!==a,"Malformed"),c},s={channels:n(1n,v,ue),citation:n(2n,I,0n),extensions:n(4n,v,ue)};return{...e,members:e.members%Vs,...s}},write(r,e){let{channels:t,citation:n,
extensions:s}=e,o=(t===ue?0n:1n)|(n===0n?0n:2n)|(s===ue?0n:4n);Go.write(r,{...e,members:e.members%Vs+o*Vs}),o&1n&&v.write(r,t),o&2n&&I.write(r,n),o&4n&&v.write(r,s)}},Js=de({Settings:{value:v},Roster:{
root:v,members:I},Bans:{value:v},Invites:{value:v},Channels:{value:v},Citation:{value:I},Extensions:{value:v}});function Zs(r){return de({Empty:{},Leaf:{key:B,value:r},Branch:{},Pruned:{value:v}})}var Qs=E({version:mt,owner:B,server:B,salt:Qe}),eo=E({version:mt,group:v,previous:v,tenure:C,server:B}),Oa=E({order:ie(eo),key:B}),to=E({version:mt,group:v,previous:v,owner:B}),Ib=E({shared:C,records:ct,
owner:B,owner_key:B,has_standing_order:Se}),_b=E({shared:C,records:ct}),Bb=E({left:M(v),carried:M(_b),owner:B,owner_keys:M(B),keeps_standing_order:Se}),Xo=Pr(E({version:mt,group:v,after:v,server:B,rest:en(
Ib,Bb)}),({rest:[r,e],...t})=>({...t,overrules:r,settles:e??null}),({overrules:r,settles:e,...t})=>({...t,rest:[r,e??void 0]})),yu=E({version:mt,group:v,previous:v,tenure:C,server:B,key:B,number:C,copied:C,
order:N(ie(Xo)),entrustment:N(Oe)}),Nb=de({StandingOrder:{value:Se},Standby:{value:N(B)},OwnerKey:{value:B}}),tn=E({version:mt,group:v,previous:v,change:Nb}),gt=de({Genesis:{charter:ie(Qs),key:B,signature:Oe},
Handoff:{succession:ie(Oa),release:Oe},Owner:{change:ie(to),witness:Oe},Loss:{value:yu,signature:Oe},Amendment:{amendment:ie(tn),consent:N(Oe),witness:Oe}}),Te=E({server:B,addresses:M(me,8)}),Aa=E({hint:Te,
serial:I,name:me,web:N(me)}),Bp=de({Card:{value:ie(Aa)},Hint:{value:Te}}),qt=E({skipped:C,records:M(gt),card:N(ie(Aa))});var lr=E({recovery:B,appointment:Oe,number:C,key:B,signature:Oe}),Pp=de({First:{},Appointing:{value:mu},Certified:{value:lr}}),xu=de({First:{value:v},Group:{id:v,hints:M(Te)},Handle:{value:me},Home:{value:Te}}),
Ma=E({number:N(C),bytes:ct}),Ra=E({version:I,bytes:ct}),Up=de({Unlisted:{},Restored:{value:C},Unknown:{},Unfollowed:{}}),bu=E({serial:I,home:N(Te),signature:Oe}),Yo=E({base:B,recovery:B,namer:B}),vu=E(
{binding:Yo,home:N(Te),signature:Oe}),[Np,Hp]=[N(Ra),N(Up)],Ta=Pr(E({user:B,certificate:lr,notes:M(Ma),unused:M(v),end:de({Absent:{},Present:{markers:Ra},Extended:{markers:Np,gap:Hp,unused:N(Oe)},Resident:{
markers:Np,gap:Hp,residence:bu}})}),({user:r,certificate:e,notes:t,end:n})=>({user:r,certificate:e,notes:t,markers:"markers"in n?n.markers:null,gap:"gap"in n?n.gap:{kind:"Unlisted"},residence:"residen\
ce"in n?n.residence:null}),({markers:r,gap:e,residence:t,...n})=>({...n,unused:[],end:t?{kind:"Resident",markers:r,gap:e,residence:t}:{kind:"Extended",markers:r,gap:e,unused:null}})),Ca=E({home:B,vault:Ta}),
La=E({home:B,over:v,vault:Ta}),Dp=E({notes:M(Ma),gap:N(Up)}),Ia=E({home:B,recovery:B}),_a=E({user:B,home:B,handle:me,place:I});var Hb=de({ReadOnly:{value:Se},SlowS:{value:C},NoCircles:{value:Se},Guarded:{value:Se},Heir:{value:N(B)},Closed:{value:Se},Locked:{value:Se}}),Pb=de({Name:{value:me},Topic:{value:me},History:{value:is},
RetentionS:{value:N(C)},KeysOpen:{value:Se},Key:{name:me,value:N(ct)},Rule:{value:Hb}}),Ub=de({Create:{name:me,history:is},Rename:{channel:v,name:me},Archive:{channel:v,is_archived:Se}}),Or=de({Message:{
content_type:me,body:ct},Create:{name:me,history:is,profile:va},Join:{invite:B,proof:Oe,profile:va},Add:{user:B},Leave:{},Kick:{user:B},Ban:{user:B},Unban:{user:B},SetRole:{user:B,role:du},SetProfile:{
value:va},Set:{value:Pb},Invite:{key:B,terms:_p},Revoke:{key:B},Retract:{position:I,salt_hash:v},Purge:{ranges:M(E({start:I,end:I}))},PassOwnership:{user:B,record:N(ie(to))},Removal:{user:B},Expire:{before:I,
retention_s:C},Seal:{position:I,previous:v,server:B},HandoffAborted:{server:B},Upgrade:{},Offer:{user:B},Accept:{},Decline:{},Close:{value:gu},Home:{home:B,contacts:M(Bp,4)},SetName:{value:me},SetHome:{
value:N(B)},Loss:{tenure:C,first_lost:I,owner:N(E({user:B,is_admitted:Se}))},Certify:{user:B,certificate:lr},PauseInvite:{key:B,is_paused:Se},RateInvite:{key:B,per_minute:N(C)},Standby:{value:N(Te)},Missing:{
ranges:M(E({start:I,end:I}))},CertifyAtHome:{user:B,certificate:lr},Channel:{value:Ub},BeginChannel:{value:is},Rehome:{user:B,recovery:B,residence:bu}}),Fp=E({turn:N(C),covers:M(N(pu),2),signer:Pp}),Jo={
turn:null,covers:[],signer:{kind:"First"}},jp=E({version:mt,author:B,salt:Qe,deadline:C,content:Or}),ku={read(r){let e=jp.read(r);return Object.assign(e,{annex:e.version<lt?Jo:Fp.read(r)})},write(r,e){
jp.write(r,e),e.version>=lt&&Fp.write(r,e.annex)}},as=Ko(ku,E({signature:Oe})),Rt=E({stream:v,entry:as}),Db=St("Message","Purge","State","Seal"),qp=de({Full:{time:C,entry:as,changes:M(Js)},Withheld:{time:C,
author:v,entry:v,purge:I},Stripped:{time:C,entry:as,changes:M(Js),purge:I},WithheldChanging:{time:C,author:v,entry:v,changes:M(Js),purge:I}}),Kp={read(r){let e=qp.read(r);return e.kind!=="WithheldChan\
ging"?e:(x(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(r,e){let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;qp.write(r,e.kind==="Withheld"&&t?{...e,kind:"WithheldChangin\
g",changes:t}:e)}},rn=E({stream:v,position:I,previous:v,tree:v,tenure:C,time:C,class:Db,messages:I,state:v,author:v,entry:v}),In=E({stream:v,position:I,id:v}),$p=E({position:I,previous:v,peaks:M(v),roots:Ys,
messages:I,tenure:C,time:C});var Fb=r=>r/2**32|0,jb=r=>r>>>0;function Wp(r,e,t,n){let s=Fb(t),o=jb(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Zo=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Qr(e,"blockLen"),Qr(t,"outputLen"),Qr(n,"padOffset"),Ep(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=au(this.buffer)}update(e){iu(this),ar(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=au(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
iu(this),Op(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Wp(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Su(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Eu=Su(new Uint32Array(8),Math.sqrt,-1516613119);var Ou=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Gp=Su(new Int32Array(64),Math.cbrt,-366505483),Ba=new Int32Array(new ArrayBuffer(64)),Au=!1;function Xp(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var qb=new Int32Array(8);function Yp(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+Gp[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+Gp[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function Kb(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Yp(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Xp(i,a,o[a>>>2]);return i}function $b(r,e,t,n){let s=!Au,o=s?Ba:new Int32Array(16),i=s?qb:new Int32Array(8);s&&(Au=!0);try{return Kb(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Au=!1)}}function Wb(r,e){let t=r.outputLen;return cu(r,119,(n,s)=>$b(n,s,e,t))}var Ru=class extends Zo{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ba[n]=e.getInt32(t,!1);Yp(this.S,Ba)}roundClean(){for(let e=0;e<16;e++)Ba[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Tu=class extends Ru{constructor(){super(
32,Eu)}};var zp=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/n;while(l<f);r[i++]=Number(f/s),r[i++]=Number(f%s)}return r})(),Na=new Uint32Array(16),Ha=new Uint32Array(16),Gb=new Int32Array(16),Mu=!1;function Jp(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,l=r[6]|0,f=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,p=r[11]|0,m=r[12]|0,g=r[13]|0,w=r[14]|0,y=r[15]|0;for(let S=0;S<80;S++){let _=S&15;if(S>=16){let O=e[_+1&15],P=t[_+1&
15],j=e[_+14&15],q=t[_+14&15],oe=O>>>1^P<<31^O>>>8^P<<24^O>>>7,fe=O<<31^P>>>1^O<<24^P>>>8^O<<25^P>>>7,ae=j>>>19^q<<13^j<<3^q>>>29^j>>>6,Ee=j<<13^q>>>19^j>>>29^q<<3^j<<26^q>>>6,Be=t[_+9&15]+t[_]+(fe>>>
0)+(Ee>>>0);e[_]=e[_+9&15]+e[_]+oe+ae+(Be/2**32|0),t[_]=Be}let L=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,R=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,K=(y>>>0)+zp[2*S+1]+t[_]+((g^h&(p^g))>>>0)+(R>>>0),U=w+zp[2*
S]+e[_]+(m^u&(d^m))+L,G=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,T=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,te=n&o^a&(n^o),Q=s&i^c&(s^i);w=m,y=g,m=d,g=p,d=u,p=h;let D=(f>>>0)+K;u=l+U+(D/2**32|0)|0,h=D|0,l=a,f=c,
a=o,c=i,o=n,i=s;let z=K+(T>>>0)+(Q>>>0);n=U+G+te+(z/2**32|0)|0,s=z|0}let k=(r[1]>>>0)+(s>>>0);r[0]+=n+(k/2**32|0),r[1]=k,k=(r[3]>>>0)+(i>>>0),r[2]+=o+(k/2**32|0),r[3]=k,k=(r[5]>>>0)+(c>>>0),r[4]+=a+(k/
2**32|0),r[5]=k,k=(r[7]>>>0)+(f>>>0),r[6]+=l+(k/2**32|0),r[7]=k,k=(r[9]>>>0)+(h>>>0),r[8]+=u+(k/2**32|0),r[9]=k,k=(r[11]>>>0)+(p>>>0),r[10]+=d+(k/2**32|0),r[11]=k,k=(r[13]>>>0)+(g>>>0),r[12]+=m+(k/2**
32|0),r[13]=k,k=(r[15]>>>0)+(y>>>0),r[14]+=w+(k/2**32|0),r[15]=k}function Vp(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function zb(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=Vp(r,e,l+f*8),i[f]=Vp(r,e,l+f*8+4);l+128===a&&(i[15]=e*8),Jp(s,o,i)}let c=new Uint8Array(
n);for(let l=0;l<n;l+=4)Xp(c,l,s[l>>>2]);return c}function Vb(r,e,t,n){let s=!Mu,o=s?Gb:new Int32Array(16),i=s?Na:new Uint32Array(16),a=s?Ha:new Uint32Array(16);s&&(Mu=!0);try{return zb(r,e,t,n,o,i,a)}finally{
ba(o,i,a),s&&(Mu=!1)}}function Xb(r,e){let t=r.outputLen;return cu(r,239,(n,s)=>Vb(n,s,e,t))}var Cu=class extends Zo{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Na[n]=e.getUint32(t),Ha[n]=e.getUint32(t+4);Jp(this.S,Na,Ha)}roundClean(){ba(Na,Ha)}destroy(){
this.destroyed=!0,ba(this.buffer,this.S)}},Lu=class extends Cu{constructor(){super(64,Ou)}};var Pa=Wb(lu(()=>new Tu,fu(1)),Eu);var ro=Xb(lu(()=>new Lu,fu(3)),Ou);var Da=St("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked"),
Yb={read(r){let e=Da.read(r);return e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:C.read(r)}:e},write(r,e){Da.write(r,Fr(e)),typeof e!="string"&&C.write(r,e.value)}};
function Fr(r){return typeof r=="string"?r:r.kind}function Fa(r){return _u(r,"WrongTurn")}function _u(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Jb=E(
{circle:v,name:me,maker:B,expires:C}),Zb=de({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:C},TargetBehind:{value:C}}),Qb=de({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:mt},
NoRoom:{},Clocks:{value:Zb}}),Bu=de({Committed:{value:rn},Joined:{},Refused:{value:Yb},Handoff:{value:Qb},Pages:{value:v},Offers:{value:M(Jb,256)},Homes:{homes:M(Te,3),last:v},Attempt:{value:I},Seal:{
value:N(as)},Among:{index:C,siblings:M(v,11)},Returns:{value:M(ce(v,I),2048)},Own:{value:M(ce(I,v),1024)},Current:{},Overloaded:{}}),Yt=E({group:v,tenure:C,time:C,request:N(v),heads:M(In,2048),verdicts:M(
Bu,258)}),Iu=E({opening:$p,slots:ct,closing:M(v)}),Nu=E({positions:E({start:I,end:I}),subtrees:M(v,106),last:de({Id:{value:v},Header:{value:rn}}),changes:M(Js,7)}),ev=E({span:Iu,skips:ct,purges:M(Iu)}),
cs=2048,Qo=524288,Zp=E({header:rn,peaks:M(v),closing:M(v)}),tv=E({head:N(E({header:rn,peaks:M(v),roots:Ys})),settings:Sa,membership:M(Zs(Dr),Qo),seal:N(Iu),known:N(Zp),page:N(ev),warrants:M(as),below_floor:N(
E({commit:Zp,roots:Ys}))}),rv=de({Roster:{value:M(Zs(Dr),Qo)},Bans:{value:M(Zs(I),Qo)},Invites:{value:M(Zs(ka),Qo)},Channels:{value:M(Zs(Ea),Qo)}}),nv=de({Slots:{value:ct},Skip:{value:Nu}}),sv=E({what:St(
"Group","DeletedGroup","User","Key"),reason:me}),Hu=de({Bytes:{retry_after_s:C},Length:{bytes_max:C},Circles:{most:C},Registrations:{retry_after_s:C}}),ov=de({Busy:{retry_after_ms:C},Unavailable:{},UnknownGroup:{},
NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:sv},OverQuota:{value:Hu},BadToken:{},Overtaken:{place:I},OlderCopy:{},HistoryLost:{}}),ja=E({server:B,
nonce:Qe}),iv=E({tenure:C,time:C,signature:Oe}),av=de({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ja},CutOff:{},Overloaded:{value:iv},Congested:{}}),qa=E({salt:Qe,bytes:ct}),Ua=ie(Yt),Qp=de({Chain:{
value:qt},Verdicts:{value:Ua},Snapshot:{statement:Ua,streams:M(tv,cs)},Listing:{statement:Ua,header:rn,roots:Ys,through:v,rows:rv},Tail:{statement:Ua,steps:M(nv,16384),warrants:M(as)},Renew:{},Done:{},
Problem:{value:ov},Status:{value:av},Offers:{},Attested:{value:ie(ja)},Parcel:{value:qa},Vouch:$o,Branches:{chain:qt,rivals:M(qt,4)},Vault:{value:Ta},Lag:{lag_s:N(C),witness:N(B),is_signed_ahead:Se},Markers:{
value:Ra}}),em=E({header:rn,peaks:M(v),start:I,before:M(v),ids:M(v,4096),closing:M(v)});var Ka=E({user:B,home:B,group:v,known:C,tenure:C,last:N(v),hints:M(Te),certificate:N(lr)}),$a=E({user:B,home:B,handle:me,certificate:N(lr),place:I}),cv=de({Named:{},Rescue:{},Newest:{value:N(Te)},Kept:{
rival_loss:C},RescueRiskingFork:{},RescueAhead:{}}),Ga=E({group:v,tenure:C,record:N(v),nonce:Qe,entries:M(Rt),home:N(Te),proof:N(vu),sealed:N(E({from:B,parcel:qa}))}),lv=de({From:{start:I,count:C},Before:{
end:I,count:C},MessagesFrom:{start:I,end:I,count:C},MessagesBefore:{start:I,end:I,count:C}}),Pu=E({stream:v,known:N(I),window:lv}),tm=St("Full","Messages","Heads"),fv=St("Roster","Bans","Invites","Cha\
nnels"),uv=de({Open:{joins:M(Rt),wants:M(Pu),tail:N(tm),home:N(Te),channels:M(ce(v,tm)),proof:N(vu)},Read:{value:Pu},List:{stream:v,map:fv,from:v,rows:C},HandOff:{order:ie(eo),target:Te,attempt:N(I)},
Heads:{},Offers:{after:v},Homes:{},Seal:{stream:v,tenure:C,shown:N(ie(Yt))},Own:{stream:v,from:I},Members:{want:Pu,users:M(B)},Check:{held:v,channels:M(v)}}),no=E({group:v,tenure:C,record:N(v),user:B,
via:N(B),nonce:Qe,expires:C,operation:uv,certificate:N(lr)}),hv=de({Submit:{value:Ga},Ask:{ask:ie(no),secret:Qe}}),Wa=E({server:B,group:v,chain:qt}),dv=E({heads:M(In),homes:M(Te),statements:M(ie(Yt))}),
Uu=E({server:B,group:v,records:M(gt),attempt:I,terms:N(dv)}),Du=E({server:B,group:v,tenure:C,parcel:N(qa),member:N(B)}),rm=E({certificate:lr,signature:Oe}),nm=de({Chain:{group:v,known:C,last:N(v)},Lookup:{
value:ie(Ka)},Submit:{value:Ga},Ask:{value:ie(no)},Register:{value:ie($a)},Found:{value:ie(Qs)},Witness:{group:v,chain:qt,statement:N(ie(Yt))},ViaHome:{lookup:ie(Ka),request:hv,time_left_ms:C,chain:N(
qt)},Attest:{value:Qe},Reached:{value:ie(ja)},Endorse:{value:ie(Wa)},Mandate:{value:ie(Uu)},Deliver:{value:ie(Du)},Tell:$o,Vouch:$o,Compare:{group:v,chain:N(qt)},Reopen:{chain:qt,order:ie(Xo),cosignature:N(
rm),choice:cv},Amend:{value:ie(tn)},Deposit:{value:ie(Ca)},Recall:{value:ie(Ia)},Unregister:{value:ie(_a)},Appoint:{amendment:ie(tn),hint:Te},Lag:{word:ie(Wa),cosignature:N(rm),clock:C},RegisterWithToken:{
registration:ie($a),token:me},Relist:{value:ie(La)},DismissRiskingFork:{value:ie(tn)}});var ls=ie(Yt),Fu=E({salt:Qe,signatures:M(Oe)}),_n=de({Fork:{group:v,records:M(gt),first:ls,second:ls},BeyondSeal:{group:v,records:M(gt),statement:ls,seal:Rt},Branches:{group:v,records:M(gt),first:gt,second:gt},
OtherPast:{group:v,records:M(gt),first:ls,second:ls,past:em},Rollback:{group:v,records:M(gt),first:ls,second:ls,ask:no,precedents:Fu}});var za=1,Va=16,sm=E({witness:B,time:C,root:v}),pv=E({witness:B,time:C,record:v,path:M(v,18),signature:Oe}),om=E({witnesses:M(B,Va),held:N(ce(C,I))}),im=E({vouches:M(pv,Va),chain:N(qt)});var so=globalThis.process?.getBuiltinModule?.("node:crypto");var ei=new qo;function Z(r,e){return t=>(ei.clear(),ei.number(1,r),e.write(ei,t),so?.hash?.("sha256",ei.finish())??ze(Pa(ei.finish())))}var ti=ce(v,v),b={entry:Z(1,Ko(E({group:v,stream:v}),ku)),signedEntry:Z(
2,ce(v,Oe)),salt:Z(3,Qe),author:Z(4,ti),commit:Z(5,rn),treeNode:Z(6,ti),treeRoot:Z(7,ti),mapPath:Z(8,B),mapLeaf:r=>Z(9,ce(B,r)),mapBranch:Z(10,ti),settings:Z(11,Sa),state:yv,circle:Z(13,v),admission:Z(
14,E({group:v,stream:v,user:B})),record:Z(15,gt),charter:Z(16,Qs),founding:Z(17,ce(ie(Qs),B)),order:Z(18,eo),succession:Z(19,Oa),release:Z(20,ie(Oa)),ownerChange:Z(21,to),card:Z(22,Aa),statement:xv,flatStatement:Z(
23,Yt),ask:Z(24,no),submit:Z(25,Ga),parcelKey:Z(31,E({use:me,shared:v,receiver:B,salt:Qe})),lookup:Z(26,Ka),registration:Z(27,$a),link:Z(28,ct),witness:Z(30,ie(to)),nonce:Z(32,Qe),pages:Z(33,M(N(E({start:I,
count:I,withheld:M(ce(I,I)),skipped:M(ce(I,I))})))),endorsement:Z(35,Wa),mandate:Z(36,Uu),delivery:Z(37,Du),head:Z(80,In),heads:Z(81,E({group:v,tenure:C,time:C,request:N(v),root:v,verdicts:M(Bu)})),text:Z(
82,ce(Qe,me)),heldHeads:Z(84,M(v)),precedents:Z(85,Fu),appointment:Z(90,ce(B,B)),certificate:Z(91,E({user:B,number:C,key:B})),recoverySeed:Z(92,Qe),signingSeed:Z(93,ce(Qe,C)),sealingKey:Z(94,v),deposit:Z(
95,Ca),recall:Z(96,Ia),relisting:Z(98,La),vaultList:Z(99,Dp),residence:Z(100,E({user:B,serial:I,home:N(Te)})),binding:Z(101,Yo),homeProof:Z(102,ce(N(Te),v)),namerSeed:Z(103,Qe),boundSeed:Z(93,ce(ce(Qe,
C),Se)),unregistration:Z(97,_a),vouch:Z(50,sm),vouchLeaf:Z(51,v),vouchNode:Z(52,ti),lossOrder:Z(60,Xo),loss:Z(61,yu),amendment:Z(62,tn),consent:Z(63,ie(tn)),entrustment:Z(65,eo),amendmentWitness:Z(64,
ce(ie(tn),N(Oe)))},mv=Z(12,Go),gv=Z(12,Ko(Go,E({channels:v,citation:I}))),wv=Z(12,E({inner:v,members:I,extensions:v}));function yv(r){let e=r.channels===ue&&r.citation===0n?mv(r):gv(r);return r.extensions===
ue?e:wv({...r,inner:e})}function ju(r){let e=[r.map(b.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[b.treeNode([n,o[s+1]??ue])]);return e}function xv(r){let{heads:e,verdicts:t}=r,
[n,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({...r,root:ju(e).at(-1)?.[0]??ue});if(!n||s?.kind!=="Among")return b.flatStatement(r);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads(
{...r,root:s.siblings.reduce(o,b.head(n)),verdicts:t.slice(0,-1)})}function Ya(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var dt=(r,e,t)=>ar(r,e,t),oo=Qr;function Bn(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var am=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function $e(r,e){let t=r;if(am(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(am(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function fs(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var lm=ze,qu=(...r)=>kt(...r),fm=r=>Ce(r),ri=ya,ni=r=>zs(r),Xa=BigInt(0),cm=BigInt(1),bv=r=>r?`"${r}" `:
"";function fr(r,e=""){if(typeof r!="boolean")throw new TypeError(bv(e)+"expected boolean, got type="+typeof r);return r}function vv(r){if(typeof r=="bigint"){if(!Nn(r))throw new RangeError("positive \
bigint expected, got "+r)}else oo(r);return r}function si(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function um(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Xa:BigInt("0x"+r)}function Ja(r){return um(ze(r))}function Ar(r){return um(ze(Mr(ar(r)).reverse()))}
function Ku(r,e){if(Qr(e),e===0)throw new Error("zero output length is invalid");r=vv(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Ce(n.padStart(t,"0"))}
function Hn(r,e){return Ku(r,e).reverse()}function Mr(r){return Uint8Array.from(dt(r))}function Nn(r){return typeof r=="bigint"&&Xa<=r}function $u(r,e,t){return Nn(r)&&Nn(e)&&Nn(t)&&e<=r&&r<t}function us(r,e,t,n){if(!$u(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function Wu(r){if(r<Xa)throw new Error("expected non-negative bigint, got "+r);return r===Xa?0:r.toString(2).length}var hm=r=>(oo(r,"n"),(cm<<BigInt(r))-cm);function ur(r,e={},t={},n="object"){Bn(r,n),Bn(e,"fields"),Bn(t,"optFields");function s(i,a,c){let l=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,f;if(!c&&a==="function")f=r[i];else try{f=
$e(r,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var bt=BigInt(0),et=BigInt(1),hs=BigInt(2),mm=BigInt(3),Gu=BigInt(4),gm=BigInt(5),kv=BigInt(7),wm=BigInt(8),Sv=BigInt(9),Ev=BigInt(15),ym=BigInt(16),Ov=BigInt("0x10000000000000000");function Ye(r,e){if(e<=
bt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=bt?t:e+t}function Av(r,e,t){if(t<=et)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<bt)throw new Error("invalid exponent, negatives unsupported");if(e===bt)return et;if(e===et)return r;let n=r%t;if(n<bt&&(n+=t),e<Ov){let a=et;for(;e>
bt;)e&et&&(a=a*n%t),n=n*n%t,e>>=et;return a}let s=[];for(;e>bt;)s.push(Number(e&Ev)),e>>=Gu;let o=new Array(16);o[0]=et,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function hr(r,e,t){if(t<=et)throw new Error("pow2: expected modulus > 1, got "+t);if(e<bt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >bt;)n*=n,n%=t;return n}function dm(r,e){if(r===bt)throw new Error("invert: expected non-zero number");if(e<=et)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ye(r,e),n=e,s=bt,o=et;for(;t!==bt;){let a=n/t,c=n-t*a,l=s-o*a;n=t,t=c,s=o,o=l}if(n!==et)throw new Error("invert: does not exist");return Ye(s,e)}function zu(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Vu(r,e){if((r&et)===bt)throw new Error(e+": expected odd modulus, got "+r)}function xm(r,e){let t=r,
n=(t.ORDER+et)/Gu,s=t.pow(e,n);return zu(t,s,e),s}function Mv(r,e){let t=r,n=(t.ORDER-gm)/wm,s=t.mul(e,hs),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,hs),o),c=t.mul(i,t.sub(a,t.ONE));return zu(t,c,e),c}
function Rv(r){let e=ec(r),t=bm(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+kv)/ym;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,n),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return zu(l,w,c),w})}function bm(r){if(r<mm)throw new Error("sqrt is not defined for small field");Vu(r,"tonelliShanks");let e=r-
et,t=0;for(;e%hs===bt;)e/=hs,t++;let n=hs,s=ec(r);for(;oi(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return xm;let o=s.pow(n,e),i=(e+et)/hs;return function(c,l){
let f=c;if(f.is0(l))return l;if(oi(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=et<<BigInt(u-m-1),y=f.pow(h,w);u=m,h=f.sqr(y),d=
f.mul(d,h),p=f.mul(p,y)}return p}}function Tv(r){return Vu(r,"Fp.sqrt"),r%Gu===mm?xm:r%wm===gm?Mv:r%ym===Sv?Rv(r):bm(r)}var vm=(r,e)=>(Ye(r,e)&et)===et,Cv=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function io(r){if(Bn(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);si(r.BYTES,"BYTES"),si(r.BITS,"BITS");for(let e of Cv)fs(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=et)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Qa(r,e,t=!1){io(r),Ya(e,"nums"),fr(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,l)=>n.is0(c)?a:(s[l]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,l)=>n.is0(c)?a:(s[l]=n.mul(a,s[l]),n.mul(a,c)),i),s}function oi(r,e){io(r);let t=r;Vu(t.ORDER,"FpLegendre");let n=(t.ORDER-et)/hs,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function Lv(r,e){if(e!==void 0&&oo(e),r<=bt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Wu(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var pm=new WeakMap,
Za=class{ORDER;BITS;BYTES;isLE;ZERO=bt;ONE=et;_lengths;_mod;constructor(e,t={}){if(e<=et)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,ur(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=$e(t,"BITS"),o=$e(t,"sqrt"),i=$e(t,"isLE"),a=$e(t,"allowedLengths"),c=$e(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=Lv(e,n);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Ye(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return bt<=e&&e<this.ORDER}is0(e){return e===bt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&et)===et}neg(e){return Ye(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ye(e*e,this.ORDER)}add(e,t){return Ye(e+t,this.ORDER)}sub(e,t){return Ye(e-t,this.ORDER)}mul(e,t){return Ye(e*t,this.
ORDER)}pow(e,t){return Av(e,t,this.ORDER)}div(e,t){return Ye(e*dm(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return dm(e,this.ORDER)}sqrt(e){
let t=pm.get(this);return t||pm.set(this,t=Tv(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Hn(e,this.BYTES):Ku(e,this.BYTES)}fromBytes(e,t=!1){dt(e),fr(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Ar(e):Ja(e);if(a&&(c=Ye(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Qa(this,e,!0)}cmov(e,t,n){return fr(n,"condition"),n?t:e}};function ec(r,e={}){return Object.freeze(Za.prototype),new Za(r,e)}var Ju=BigInt(0),ii=BigInt(1),Iv=BigInt(4),Xu=16,km=128,_v=5,Sm=2**31;function ai(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);fs(e.fromAffine,
"Point.fromAffine"),fs(e.fromBytes,"Point.fromBytes"),fs(e.fromHex,"Point.fromHex"),Bn(e.BASE,"Point.BASE"),Bn(e.ZERO,"Point.ZERO"),io(e.Fp),io(e.Fn)}function Om(r,e){ai(r),Am(e,r);let t=Qa(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function Bv(r,e,t=1){if(oo(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function Nv(r,e){
let t=r*(4*e+128);if(t>Sm)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Sm/2**20+" MiB")}function Hv(r,e){if(r!==void 0){fs(r,"randomBytes");try{let t=r(
e);if(!ri(t)||t.length!==e)return}catch{return}return r}}function Am(r,e){Ya(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function Pv(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Nn(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Mm=new WeakMap;function Yu(r){return Mm.
get(r)||1}function Uv(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function Dv(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Ju;){let i=0;r&ii&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=ii}return o}function Fv(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(r&o);r>>=i,l>s&&(l-=n,r+=ii),a.push(l)}if(r!==Ju)throw new Error(
"invalid wnaf");return a}function jv(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var tc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){ai(e),this.randomBytes=Hv(t,Xu),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=Fv(t,n,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
n);return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!$u(t,ii,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Yu(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+km,o=this.randomBytes(Xu);if(!ri(o)||o.length!==Xu)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ja(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=_v,o=1<<s,i=hm(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(n/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===ii?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Nn(t))throw new Error("invalid scalar");
let s=Yu(e);if(s===1||t>=this.Point.Fn.ORDER)return qv(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),Bv(t,
this.bits);let n=Math.ceil((this.bits+km)/t)+1;Nv(n*2**(t-1),this.Point.Fp.BYTES),Mm.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Yu(e)!==1}};function qv(r,e,t,n=!1){if(ai(r),Am(e,r),
fr(n,"allowOversized"),Pv(t,r.Fn,n?r.Fn.ORDER**Iv:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Uv(i,4)),o=t.map(i=>Dv(i,4));return jv(
r.ZERO,s,o)}function Em(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return io(e),e}else return ec(r,{isLE:t})}function Rm(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);ur(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=$e(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(Nn(l)&&l!==Ju))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Em(o.p,$e(t,"Fp"),n),a=Em(o.n,$e(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function rc(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var nc=BigInt(0),ci=BigInt(1),sc=BigInt(2),Kv=BigInt(4),Tm=BigInt(8);function $v(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Cm(r,e={}){
ur(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Rm("edwards",r,t,$e(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(oi(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(oi(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");ur(t,{},{uvRatio:"function",randomBytes:"function"});let c=$e(t,"r\
andomBytes")??ni,l=$e(t,"uvRatio"),f=sc<<BigInt(s.BYTES*8)-ci;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>ci)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,S)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,S))}}catch{
return{isValid:!1,value:nc}}}:l;if(!$v(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,S,_=!1){
let L=_?ci:nc;return us("coordinate "+k,S,L,s.ORDER),S}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(S,_,L,R){this.X=p("x",S),this.Y=p("y",_),this.Z=p("z",L,!0),this.T=p("t",R),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof g)throw new Error("extended point not allowed");let{x:_,y:L}=S||{};return p("x",_),p("y",L),new g(_,L,s.ONE,s.mul(_,L))}static fromBytes(S,_=!1){let L=s.BYTES,{a:R,d:K}=i;S=Mr(dt(S,L,"\
point")),fr(_,"zip215");let U=Mr(S),G=S[L-1];U[L-1]=G&-129;let T=Ar(U),te=_?f:s.ORDER;us("point.y",T,nc,te);let Q=s.sqr(T),D=s.sub(Q,s.ONE),z=s.sub(s.mulN(K,Q),R),{isValid:O,value:P}=h(D,z);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let j=u(P),q=(G&128)!==0;if(!_&&s.is0(P)&&q)throw new RangeError("bad point: x=0 and x_0=1");return q!==j&&(P=s.neg(P)),g.fromAffine({x:P,y:_?s.create(T):T})}static fromHex(S,_=!1){
return g.fromBytes(fm(S),_)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,_=!0){return fr(_,"isLazy"),y.setWindowSize(this,S),_||this.multiply(sc),this}assertValidity(){
let S=this,{a:_,d:L}=i;if(S.is0())throw new RangeError("bad point: ZERO");let{X:R,Y:K,Z:U,T:G}=S,T=s.sqr(R),te=s.sqr(K),Q=s.sqr(U),D=s.sqr(Q),z=s.mul(T,_),O=s.mul(s.add(z,te),Q),P=s.add(D,s.mul(L,s.mul(
T,te)));if(!s.eql(O,P))throw new RangeError("bad point: equation left != right (1)");let j=s.mul(R,K),q=s.mul(U,G);if(!s.eql(j,q))throw new RangeError("bad point: equation left != right (2)")}equals(S){
m(S);let{X:_,Y:L,Z:R}=this,{X:K,Y:U,Z:G}=S,T=s.mul(_,G),te=s.mul(K,R),Q=s.mul(L,G),D=s.mul(U,R);return s.eql(T,te)&&s.eql(Q,D)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:S,Y:_,Z:L}=this,R=s.sqr(S),K=s.sqr(_),U=s.mul(s.sqr(L),sc),G=d(R),T=s.addN(S,_),te=s.sub(s.subN(s.sqr(T),R),K),Q=s.addN(G,K),D=s.subN(Q,U),z=s.subN(G,K),O=s.mul(
te,D),P=s.mul(Q,z),j=s.mul(te,z),q=s.mul(D,Q);return new g(O,P,q,j)}add(S){m(S);let{d:_}=i,{X:L,Y:R,Z:K,T:U}=this,{X:G,Y:T,Z:te,T:Q}=S,D=s.mul(L,G),z=s.mul(R,T),O=s.mul(s.mulN(U,_),Q),P=s.mul(K,te),j=s.
sub(s.subN(s.mulN(s.addN(L,R),s.addN(G,T)),D),z),q=s.subN(P,O),oe=s.addN(P,O),fe=s.sub(z,d(D)),ae=s.mul(j,q),Ee=s.mul(oe,fe),Be=s.mul(j,fe),st=s.mul(q,oe);return new g(ae,Ee,st,Be)}subtract(S){return m(
S),this.add(S.negate())}multiply(S){if(!o.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:_,f:L}=y.mulSecret(this,S,a,w);return w([_,L])[0]}multiplyUnsafe(S){if(!o.
isValid(S))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return S===nc?g.ZERO:this.is0()||S===ci?this:y.mulUnsafe(this,S,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(S){let _=this,L=S;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:R,Y:K,Z:U}=_,G=_.is0();L==null&&
(L=G?s.create(Tm):s.inv(U));let T=s.mul(R,L),te=s.mul(K,L),Q=s.mul(U,L);if(G)return{x:s.ZERO,y:s.ONE};if(!s.eql(Q,s.ONE))throw new Error("invZ was invalid");return{x:T,y:te}}clearCofactor(){return a===
ci?this:a===sc?this.double():a===Kv?this.double().double():a===Tm?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:S,y:_}=this.toAffine(),L=s.toBytes(_);return L[L.length-1]|=u(S)?
128:0,L}toHex(){return lm(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>Om(g,k),y=new tc(g,c);return y.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function Lm(r,e,t={}){if(ai(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;ur(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=$e(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=n.outputLen,f=2*a.BYTES;if(l!==void 0&&(si(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=$e(s,"randomBytes")??ni,h=$e(s,"toMontgomery"),
d=$e(s,"toMontgomerySecret"),p=$e(s,"adjustScalarBytes"),m=p===void 0?O=>O:p,g=$e(s,"domain"),w=g===void 0?(O,P,j)=>{if(fr(j,"phflag"),P.length||j)throw new Error("Contexts/pre-hash are not supported");
return O}:g;function y(O){return c.create(Ar(O))}function k(O){let P=T.secretKey;dt(O,T.secretKey,"secretKey");let j=dt(n(O),2*P,"hashedSecretKey"),q=m(j.slice(0,P)),oe=j.slice(P,2*P),fe=y(q);return{head:q,
prefix:oe,scalar:fe}}function S(O){let{head:P,prefix:j,scalar:q}=k(O),oe=i.multiply(q),fe=oe.toBytes();return{head:P,prefix:j,scalar:q,point:oe,pointBytes:fe}}function _(O){return S(O).pointBytes}function L(O=Uint8Array.
of(),...P){let j=qu(...P);return y(n(w(j,dt(O,void 0,"context"),!!o)))}function R(O,P,j={}){ur(j,{},{},"options"),O=Mr(dt(O,void 0,"message"));let q=$e(j,"context");q!==void 0&&(q=Mr(dt(q,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:oe,scalar:fe,pointBytes:ae}=S(P),Ee=L(q,oe,O),Be=i.multiply(Ee).toBytes(),st=L(q,Be,ae,O),Ke=c.create(Ee+st*fe);if(!c.isValid(Ke))throw new Error("sign failed: invalid s");
let Ze=qu(Be,c.toBytes(Ke));return dt(Ze,T.signature,"result")}let K={zip215:$e(s,"zip215")};function U(O,P,j,q=K){ur(q);let oe=$e(q,"context"),fe=$e(q,"zip215"),ae=fe===void 0?!!K.zip215:fe,Ee=T.signature;
O=Mr(dt(O,Ee,"signature")),P=dt(P,void 0,"message"),j=Mr(dt(j,T.publicKey,"publicKey")),ae!==void 0&&fr(ae,"zip215"),w(Uint8Array.of(),oe===void 0?Uint8Array.of():dt(oe,void 0,"context"),!!o),o&&(P=o(
P));let Be=Ee/2,st=O.subarray(0,Be),Ke=Ar(O.subarray(Be,Ee)),Ze,Ge,at;try{Ze=r.fromBytes(j,ae),Ge=r.fromBytes(st,ae),at=i.multiplyUnsafe(Ke)}catch{return!1}if(!ae&&Ze.isSmallOrder())return!1;let Nt=L(
oe,st,j,P);return Ge.add(Ze.multiplyUnsafe(Nt)).subtract(at).clearCofactor().is0()}let G=a.BYTES,T={secretKey:G,publicKey:G,signature:2*G,seed:G};function te(O){return O=O===void 0?u(T.seed):O,dt(O,T.
seed,"seed")}function Q(O){return ri(O)&&O.length===T.secretKey}function D(O,P){P!==void 0&&fr(P,"zip215");try{return!!r.fromBytes(O,P===void 0?K.zip215:P)}catch{return!1}}let z={getExtendedPublicKey:S,
randomSecretKey:te,isValidSecretKey:Q,isValidPublicKey:D,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(T),Object.freeze(z),Object.freeze({keygen:rc(te,_),getPublicKey:_,sign:R,verify:U,
utils:z,Point:r,lengths:T})}var ds=BigInt(0),dr=BigInt(1),oc=BigInt(2);function Im(r,e){return r+e-(e>>dr<<dr)}function Wv(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Gv(r){ur(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:$e(e,"randomBytes"),scalarMultBase:$e(e,"scalarMultBase")})}function _m(r){let e=Gv(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let l=i===void 0?ni:i,f=c?255:448,u=Wv(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?oc**
BigInt(254):oc**BigInt(447),g=c?BigInt(8)*(oc**BigInt(251)-dr):BigInt(4)*(oc**BigInt(445)-dr),w=m+g+dr,y=O=>Ye(O,t),k=S(d);function S(O){return Hn(y(O),h)}function _(O){let P=Mr(dt(O,h,"uCoordinate"));
return c&&(P[31]&=127),y(Ar(P))}function L(O){return Ar(s(Mr(dt(O,h,"scalar"))))}let R=new Set(c?[ds,dr,t-dr,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[ds,dr,t-dr]);function K(O,P){let j=_(P);if(R.has(j))throw new Error("invalid private or public key received");let q=te(
j,L(O));if(q===ds)throw new Error("invalid private or public key received");return S(q)}function U(O){if(a===void 0)return K(O,k);let P=L(O);us("scalar",P,m,w);let j=y(a(P));if(j===ds)throw new Error(
"invalid private or public key received");return S(j)}let G=U,T=K;function te(O,P){us("u",O,ds,t),us("scalar",P,m,w);let j=P,q=t+O,oe=dr,fe=ds,ae=O,Ee=dr,Be=j^j>>dr;for(let Ze=BigInt(f-1);Ze>=ds;Ze--){
let Ge=Im(t,Be>>Ze);({x_2:oe,x_3:ae}=u(Ge,oe,ae)),{x_2:fe,x_3:Ee}=u(Ge,fe,Ee);let at=oe+fe,Nt=y(at*at),vt=oe-fe,Tn=y(vt*vt),ss=Nt-Tn,Fs=ae+Ee,js=ae-Ee,qs=y(js*at),Ks=y(Fs*vt),$s=qs+Ks,Ws=qs-Ks;ae=y($s*
$s),Ee=y(q*y(Ws*Ws)),oe=y(Nt*Tn),fe=y(ss*(Nt+y(p*ss)))}let st=Im(t,j);({x_2:oe,x_3:ae}=u(st,oe,ae)),{x_2:fe,x_3:Ee}=u(st,fe,Ee);let Ke=o(fe);return y(oe*Ke)}let Q={secretKey:h,publicKey:h,seed:h},D=O=>(O=
O===void 0?l(h):O,dt(O,Q.seed,"seed"),O),z={randomSecretKey:D};return Object.freeze(Q),Object.freeze(z),Object.freeze({keygen:rc(D,G),getSharedSecret:T,getPublicKey:G,scalarMult:K,scalarMultBase:U,utils:z,
GuBytes:k.slice(),lengths:Q})}var Bm=BigInt(0),Zu=BigInt(1),Nm=BigInt(2),zv=BigInt(3),Vv=BigInt(5),Xv=BigInt(8),ic=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Yv={p:ic,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Xv,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Um(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=ic,a=r*r%o*r%o,c=hr(a,Nm,o)*a%o,l=hr(c,Zu,o)*r%o,f=hr(l,Vv,o)*l%o,u=hr(f,e,o)*f%o,h=hr(u,t,o)*u%o,d=hr(h,n,o)*h%o,p=hr(d,s,o)*d%o,m=hr(p,s,o)*d%o,g=hr(m,e,
o)*f%o;return{pow_p_5_8:hr(g,Nm,o)*r%o,b2:a}}function Qu(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var Hm=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Jv(r,e){
let t=ic,n=Ye(e*e*e,t),s=Ye(n*n*e,t),o=Um(r*s).pow_p_5_8,i=Ye(r*n*o,t),a=Ye(e*i*i,t),c=i,l=Ye(i*Hm,t),f=a===r,u=a===Ye(-r,t),h=a===Ye(-r*Hm,t);return f&&(i=c),(u||h)&&(i=l),vm(i,t)&&(i=Ye(-i,t)),{isValid:f||
u,value:i}}var li=Cm(Yv,{uvRatio:Jv}),Pm=li.Fp;function Zv(r){let{y:e}=r;return Pm.toBytes(Pm.div(Zu+e,Zu-e))}function Qv(r){let e=li.Fp.BYTES;return ar(r,e),Qu(ro(r.subarray(0,e))).slice(0,e)}function ek(r){return Lm(li,ro,Object.assign({adjustScalarBytes:Qu,toMontgomery:Zv,toMontgomerySecret:Qv,zip215:!0},r))}var nn=ek({});var Dm=(()=>{let r=ic,e=t=>{let{pow_p_5_8:n,b2:s}=Um(t);return Ye(hr(n,zv,r)*s,r)};return _m({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:Qu,scalarMultBase:t=>{let n=Ye(t,li.Fn.ORDER);if(n===Bm)return Bm;
let s=li.BASE.multiply(n);return Ye((s.Z+s.Y)*e(Ye(s.Z-s.Y,r)),r)}})})();var Fm=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var{Point:jm}=nn,{BASE:ac,Fn:eh}=jm,tk=`ec${"ff".repeat(30)}7f`,ao=r=>eh.create(Ar(r));function th(r){return ac.multiply(ao(Ce(r))).add(jm.fromHex(tk)).toHex()}function qm(r,e,t){let n=ao(Ce(r));for(let s=ac.
multiply(n);;s=s.add(ac),n+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=ze(Hn(eh.create(n+ao(Ce(b.binding(o)))),32));if(th(i)[61]==="0")return{binding:o,scalar:i}}}function Km(r,e,t){for(let n=0;;n++){
let s=ao(ro(kt(r,Ce(e),Hn(n,4),t))),o=ac.multiply(s).toBytes(),i=ao(ro(kt(o,Ce(e),t)));if(i%2n===0n)return kt(o,Hn(eh.create(s+i*ao(r)),32))}}var rk=Hr("guildhall\0"),sn="bound:",nk=Ce("302e020100300506032b657004220420");function $m(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var sk=new Set([...Fm,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map($m));function Wm(r){return sk.has($m(r))}function rh(r){return kt(rk,Ce(r))}function Jt(r){return ze(zs(r))}var wt=class{#e;#t;#r;public;constructor(e=Jt(32)){
if(this.#r=e.includes(sn),this.#e=ar(Ce(e.replace(sn,"").trim()),32),this.#r){this.public=th(ze(this.#e));return}let t=kt(nk,this.#e);this.#t=so?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.
export({format:"jwk"}).x;this.public=ze(n?Buffer.from(n,"base64url"):nn.getPublicKey(this.#e))}exportSeed(){return(this.#r?sn:"")+ze(this.#e)}sign(e){let t=rh(e);return this.#r?ze(Km(this.#e,this.public,
t)):ze((this.#t&&so?.sign(null,t,this.#t))??nn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Tt(r,e,t){if(Wm(r))return!1;let[n,s,o]=[Ce(r),rh(e),Ce(t)];try{let i=()=>({
kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return so?.verify(null,s,{key:i(),format:"jwk"},o)?!0:nn.verify(o,s,n,{zip215:!0})}catch{return!1}}async function cc(r){let e=new Map,t=async([
s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Ce(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!Wm(s)&&a.verify("Ed25519",c,Ce(i),rh(o))},n=await Promise.all(
r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Tt(...s))}function Ct(r,e,{value:t,signature:n}){return Tt(r,e(t),n)}var A={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,
handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};
function ot(r,e){return r.length<=e&&Hr(r).length<=e}function co(r,e=Xs){let t=e===Ur?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return ot(r.content_type,A.labelBytes)&&r.body.length<=
t;case"Create":return ot(r.name,A.streamNameBytes)&&ot(r.profile.name,A.labelBytes);case"Join":return ot(r.profile.name,A.labelBytes);case"SetProfile":return ot(r.value.name,A.labelBytes);case"SetName":
return ot(r.value,A.labelBytes);case"Set":return ok(r.value);case"Channel":return r.value.kind==="Archive"||ot(r.value.name,A.streamNameBytes);case"Purge":return r.ranges.length<=A.purgeRanges;case"Mi\
ssing":return r.ranges.length<=A.missingRanges;default:return!0}}function ok(r){switch(r.kind){case"Name":return ot(r.value,A.streamNameBytes);case"Topic":return ot(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return ot(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function Gm(r){let e=[...r].reduce((t,[n,s])=>t+Hr(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var fc=2n**40n-1n;function he(r){return r&fc}function Zt(r){return Number(r>>40n)}function Ie(r,e){return(BigInt(r.loss)<<40n)+e}var lc=r=>r-he(r),zm=r=>r.every((e,t)=>e>(r[t-1]??-1n)),Pn=class r{losses;base;static PLAIN=new r(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return zm([...this.losses.map(lc),this.base])&&zm([0n,...this.losses.map(he),e])}runs(){let e=[...this.losses,this.base+fc];return e.map((t,n)=>({
start:lc(t)+he(e[n-1]??0n),end:t}))}position(e){return e>fc?e:lc(this.losses.find(t=>e<he(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?he(e>t.start?e:t.start):e}has(e){return this.
runs().some(({start:t,end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(
this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(he(i))}));if(e===t&&lc(t)<=this.base)return n.filter(
i=>i.end>e);let[s,o]=[n.at(-1)?.end??0n,t|fc];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(he).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==
e.position(n))??null}};function hc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];if(r.kind===
"Channel")return r.value.kind==="Archive"?[]:[r.value.name];let e=r.kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function ik(r,[e="",t=""]){if(r.kind==="Create")return{
...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,
value:e};if(r.kind==="Channel"&&r.value.kind!=="Archive")return{...r,value:{...r.value,name:e}};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:
r}function Vm(r){return hc(r).map(e=>e?{kind:"Salt",value:Jt(16)}:null)}var nh=r=>r?.kind==="Hash";function on({annex:r}){return r.covers.some(nh)}function Xm({content:r,version:e}){return r.kind==="S\
et"&&r.value.kind==="Key"||e<lt&&hc(r).some(Boolean)}function Ym(r){let[{covers:e},t]=[r.annex,on(r)],n=r.version>=lt?hc(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||nh(o)===t);return n.length===e.
length&&e.every(s)}function Jm(r,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,r])}]:[r,e]}function Zm(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[hc(r.content),[...r.annex.
covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Jm(n,t[s]))}),{...r,content:ik(r.content,e),annex:{...r.annex,covers:t}}}function uc(r,e){if(!e)return[r,null];let[t,n]=Jm(r,e.cover);return[t,{...e,
cover:n}]}function ps({role:r,joined:e,joined_at:t,floor:n,profile:s,demoted:o,naming:i,keys:a}){let[c,l]=uc(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,profile:{name:c,home:s.home},demoted:o,
naming:l,keys:a}}function Qm(r){let[e,t]=uc(r.name,r.naming);return{...r,name:e,naming:t}}function dc(r){let[e,t]=uc(r.name,r.namings[0]),[n,s]=uc(r.topic,r.namings[1]);return b.settings({...r,name:e,
topic:n,namings:[t,s]})}function Un(...r){return!r.some(e=>nh(e?.cover))}function sh(r){return r.kind==="Retract"?[he(r.position)]:(r.kind==="Purge"||r.kind==="Missing"?r.ranges:[]).filter(({start:t,end:n})=>n===
t+1n).map(({start:t})=>he(t))}function fi(r,e){return sh(r).includes(e)}function Kt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return b.entry({group:r,stream:n?ue:e,...Zm(t)})}function an(r,e){let t=b.circle(Kt(r,ue,e));return e.version<lt||e.content.kind!=="Create"?t:
ah(t,e.content.history)}function tg(r,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:vp(b.circle(Kt(r,r,e)),t.history)}function rg(r,{stream:e,entry:t}){
return b.signedEntry([Kt(r,e,t),t.signature])}function Et(r){return b.author([r.author,b.salt(r.salt)])}var ui=2**32-1;function Qt({kind:r}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(r)}function ak(r){return Qt(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function er(r){return r.kind==="Set"&&r.value.kind==="History"&&r.value.value==="SinceJoin"}function pc(r){return Jt(
8)+ze(se(I,r))}function ng({version:r,content:e,salt:t}){return r>=lt&&er(e)?Le(I,Ce(t.slice(16))):0n}function lo(r,e,t,n,s,o={...Jo,turn:ak(n)},i=Jt(16)){let a={version:Xs,author:r.public,salt:i,deadline:s,
content:n,annex:{...o,covers:Vm(n)}};return{stream:t,entry:{...a,signature:r.sign(Kt(e,t,a))}}}function jr({kind:r}){return r==="Message"||r==="Seal"?r:["Retract","Purge","Expire","Missing"].includes(
r)?"Purge":"State"}function hi({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].includes(
r)}function sg({kind:r}){return r==="Create"||r==="Join"||r==="SetProfile"||r==="SetHome"}function ih(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind===
"Join"?r.profile.home:null}function mc(r){return r.content.kind==="Close"?r.content.value.user:qr(r)}function qr({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind===
"Removal"?e.user:null}function ck({version:r,content:e,annex:t}){let{kind:n}=e;return n==="Channel"||n==="BeginChannel"?r>=zo:t.turn===null&&r>=lt&&Qt(e)||r<lt&&["Home","SetName","SetHome","Loss","Cer\
tify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(n)||r<=lt&&n==="Rehome"||r<lt&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===Ur?["Upgrade","Offer","Accept","Decline","Close"]:
["Add"]).includes(n)}function lk({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<lt||hi(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function eg(r){
return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function og(r,e,t){let{content:n,deadline:s}=e;if(!ck(e)||!Ym(e)||!lk(e)||!co(n,e.version)||s<t.time||s>t.time+A.deadlineS)return!1;
if(n.kind==="BeginChannel")return t.position===0n&&Gs(t.stream)===n.value;if(n.kind==="Channel")return t.stream===r;if(ne(t.stream)&&!kp(n))return!1;if(n.kind==="Purge"||n.kind==="Missing"){let o=n.ranges.
map(({start:i,end:a})=>({start:he(i),end:he(a)}));return eg(n.ranges)&&eg(o)}return n.kind==="Create"?t.position===0n&&(t.stream===r||t.stream===an(r,e)):n.kind!=="Add"||t.stream!==r}var oh="676833";function ah(r,e){
return`${r.slice(0,-8)}${oh}${e==="Full"?"01":"00"}`}function gc(r){return r.endsWith(`${oh}00`)?"SinceJoin":r.endsWith(`${oh}01`)?"Full":null}function ig(r,e,t){let n=s=>BigInt(`0x${s.slice(0,16)}`);
return r.slice(0,16)+(n(b.mapPath(e))^n(t)).toString(16).padStart(16,"0")}var ag="/v1/client",wc=class extends Error{},fo=class extends Error{constructor(){super("the server has too many callers")}};function fk(r){let{value:e,additions:t}=Rp(Qp,r),n=t.get(za);try{return n?{
...e,staples:Le(im,n)}:e}catch{return e}}async function*cg(r,e){let t=[],n=0,s=null;for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new cr(uk(t,n));for(;i.left>=(s??
4);)s===null?(s=i.number(4),x(s<=A.frameBytes,"Malformed")):(yield fk(i.take(s)),s=null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function uk(r,e){let t=new Uint8Array(
e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var re=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},tt=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Kr=class extends Error{constructor(){super("its chain is older than the one asked for")}},hk={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",Archived:"the channel is \
archived",Inherited:"a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is \
locked down, so only its moderators can post, invite or add anything",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},$=class extends Error{refusal;name="\
Refused";constructor(e){super(hk[e]??`the group's authority refused: ${e}`),this.refusal=e}},mr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}},tr=class extends Error{name="LostRemovals";constructor(){super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};
function wr(r,e){if(e==="NotMember")return new mr;let t=new $(e);return e==="DeadlinePassed"||e==="Unsettled"?new Ht([r],t):t}var _e=class extends Error{problem;name="Declined";constructor(e){super(`t\
he server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},dk={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"\
deleted this group",User:"blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},Lt=class extends _e{block;name="Blocked";constructor(e){
super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${dk[e.what]}${t}`}};function pk(r){switch(r.
kind){case"Bytes":return`you have written all that you may in this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"\
Circles":return`you own as many circles as you may in this group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var yt=class extends _e{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=pk(e)}},gr=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${Vo}; `+(e<Vo?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},mk=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function ho(r){if(r.kind==="Blocked")return new Lt(r.value);if(r.kind==="OverQuota")return new yt(r.value);let e=r.kind==="BadRequest"&&mk.exec(r.value)?.[2];return e?new gr(Number(e)):new _e(r)}var $t=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Wt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Ht=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},cn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},Ve=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},ln=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},uo=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function pr(r){return r.map(({cause:e})=>e)}function it(r,e){
return r instanceof _e&&r.problem.kind===e}function yc(r){let[e]=pr(r),t=n=>[De,uo,ln].some(s=>n instanceof s)||n instanceof $&&n.refusal==="WrongHome";return pr(r).some(t)?"Lied":e instanceof _e&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:pr(r).some(n=>n instanceof fo)?"Crowded":e instanceof Kr||it(e,"UnknownGroup")?"Behind":e instanceof gr||e instanceof _e&&!it(e,"Unavailable")?"Declined":
r.some(n=>n instanceof tt&&n.wasHeard)?"Unavailable":"Unreachable"}function ms(r,e=[]){return pr(e).some(n=>it(n,"Stopped"))?new Wt:pr(e).some(n=>it(n,"Full"))?new $t:pr(e).find(n=>n instanceof Lt||n instanceof
yt)??ch(r)??new re(r)}function ch(r){let e=pr(r).filter(t=>!it(t,"UnknownGroup"));return e.every(t=>t instanceof gr)?e.at(-1):void 0}async function lh(r,e,t){let n=await r.sign(r.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await r.submit([n]);if(typeof s=="string")throw wr(n,s);return tg(r.id,n.entry)}function fh(r,e,t){
return r.write(r.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function uh(r,e,t=!0){return r.write(r.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function di(r){
let e=[];for await(let t of r.list(r.id,"Channels"))x(e.push(t)<=A.channels,"Rows");return new Map(e.sort(([,t],[,n])=>Number(t.created-n.created)))}function xc(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var bc=r=>r?`"${r}" `:"";function hh(r,e=""){if(typeof r!=
"boolean")throw new TypeError(bc(e)+"expected boolean, got type="+typeof r);return r}function vc(r,e=""){if(typeof r!="number")throw new TypeError(bc(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(bc(e)+"expected integer >= 0, got "+r);return r}function Ot(r,e,t=""){if(xc(r)&&(e===void 0||r.length===e))return r;e!==void 0&&vc(e,"length");let n=xc(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=bc(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function pi(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function mi(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var $r=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function xt(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function gk(r){for(let e=0;e<r.length;e++)r[e]=xt(r[e]);return r}var gi=$r?r=>r:gk;function Dn(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function kc(r,e){if(r=Ot(r),e=Ot(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function wi(r,e,t=0){for(let n=t;n<r.length;n++)if(xc(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function wk(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Sc=(r,e)=>{function t(n,...s){if(Ot(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];Ot(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=mh(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||wi(s,!1,i),r.withAAD&&s[i]!==void 0&&Ot(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Ot(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=wk(l),Ot(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Ot(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function dh(r,e,t=!0){if(vc(
r,"expectedLength"),hh(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(Ot(e,r,"output"),t&&!ph(e))throw new Error("invalid output, must be aligned");return e}function ph(r){return r.byteOffset%4===0}function mh(r){Ot(r);let e=new Uint8Array(r.length);return e.set(r),e}var Ec=16,yk=512,xk=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),be=new Int32Array(4),rr=new Uint8Array(Ec),Fn=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],jn=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function bk(r,e,t,n,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;r[p]=i,e[p]=a,t[p]=c,n[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=r[p],g=e[p],w=t[p],y=n[p];for(let k=1;k<d;k++){let S=h+k,_=p+k;r[_]=m^r[S],e[_]=g^e[S],t[_]=w^t[S],n[_]=y^n[S]}}}}function yi(r,e,t,n,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,y=(p&
255)+768;l^=r[m]^r[g]^r[w]^r[y],f^=e[m]^e[g]^e[w]^e[y],u^=t[m]^t[g]^t[w]^t[y],h^=n[m]^n[g]^n[w]^n[y]}else for(let m=0;m<4;m++){let g=xk[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,y=(p&15)+16;l^=r[w]^r[y],f^=e[w]^e[y],u^=t[w]^t[y],h^=n[w]^n[y],p>>>=8}}be[0]=l,be[1]=f,be[2]=u,be[3]=h}function lg(r,e,t){let n=be[0],s=be[1],o=be[2],i=be[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],l=((i>>>16^r[a+2])&255)+256,f=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+7],l=((o>>>16^r[a+6])&255)+256,f=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+11],l=((s>>>16^r[a+10])&255)+256,f=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a+15],l=((n>>>16^r[a+14])&255)+
256,f=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],l=((i>>>16^r[a+13])&255)+256,f=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+8],l=((o>>>16^r[a+9])&255)+256,f=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+4],l=((s>>>16^r[a+5])&255)+256,f=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a],l=((n>>>16^r[a+1])&
255)+256,f=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}be[0]=n,be[1]=s,be[2]=o,be[3]=
i}function fg(r,e,t,n,s){be[0]=0,be[1]=0,be[2]=0,be[3]=0;let o=s>yk;return bk(ge,we,ye,xe,o?4:2,o?8:4,r,e,t,n),o?1024:32}function gh(r,e,t){let n=e.length,s=n-n%Ec;if(s>0)if(r===1024)lg(e,s,t);else for(let o=0;o<s;o+=Ec)t?yi(ge,we,ye,xe,!1,be[0]^jn(e,o+12),be[1]^jn(e,o+8),be[2]^jn(e,o+4),be[3]^jn(e,o)):yi(ge,we,ye,xe,!1,
be[0]^Fn(e,o),be[1]^Fn(e,o+4),be[2]^Fn(e,o+8),be[3]^Fn(e,o+12));if(s<n){rr.fill(0),rr.set(e.subarray(s));try{r===1024?lg(rr,Ec,t):t?yi(ge,we,ye,xe,!1,be[0]^jn(rr,12),be[1]^jn(rr,8),be[2]^jn(rr,4),be[3]^
jn(rr,0)):yi(ge,we,ye,xe,!1,be[0]^Fn(rr,0),be[1]^Fn(rr,4),be[2]^Fn(rr,8),be[3]^Fn(rr,12))}finally{rr.fill(0)}}}function wh(r,e,t,n,s){yi(ge,we,ye,xe,r===1024,be[0]^e,be[1]^t,be[2]^n,be[3]^s)}function ug(){
return be}function hg(r){be.fill(0),rr.fill(0),ge.fill(0,0,r),we.fill(0,0,r),ye.fill(0,0,r),xe.fill(0,0,r)}var yh=16;var Sk=283;function xg(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function xh(r){return r<<1^Sk&-(r>>7)}function dg(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=xh(r);return t}var ve=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=xh(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return mi(r),e})();var Ek=r=>r<<24|r>>>8,Ok=r=>r<<8|r>>>24,Ac=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ve[t],s=dg(n,3)<<24|n<<16|n<<8|dg(n,2);for(let o=0;o<r;o++)s=Ok(s);e[t]=s}return e},V=Ac(0),Y=Ac(1),
J=Ac(2),X=Ac(3);var Ak=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=xh(t))r[e]=t;return r})(),F=new Int32Array(60),le=new Int32Array(4),xi=new Int32Array(1024),po=new Uint8Array(yh),mo=new Uint8Array(yh),
fn=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,Pt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},pg=r=>ve[r&255]|ve[r>>>8&255]<<8|ve[r>>>16&255]<<16|ve[r>>>24]<<24;function mg(r,e){Ot(r,void 0,
"aes key"),xg(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=fn(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=pg(Ek(i))^Ak[o/n-1]:n>6&&(o&7)===4&&(i=pg(i)),e[o]=e[o-n]^i}return s}function go(r,e,t,n,s){let o=s-4;r^=F[0],e^=F[1],t^=F[2],n^=F[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=V[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^F[f],a=V[e&255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>
24]^F[f+1],c=V[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^F[f+2],l=V[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^F[f+3],r=V[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^F[f+4],e=V[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^F[f+5],t=V[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^F[f+6],n=V[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^F[f+7];i=V[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^F[o-4],a=V[e&
255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>24]^F[o-3],c=V[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^F[o-2],l=V[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^F[o-1],le[0]=(ve[i&255]|ve[a>>>8&255]<<8|ve[c>>>
16&255]<<16|ve[l>>>24]<<24)^F[o],le[1]=(ve[a&255]|ve[c>>>8&255]<<8|ve[l>>>16&255]<<16|ve[i>>>24]<<24)^F[o+1],le[2]=(ve[c&255]|ve[l>>>8&255]<<8|ve[i>>>16&255]<<16|ve[a>>>24]<<24)^F[o+2],le[3]=(ve[l&255]|
ve[i>>>8&255]<<8|ve[a>>>16&255]<<16|ve[c>>>24]<<24)^F[o+3]}function Mk(r,e,t,n,s,o,i,a,c,l,f,u,h){let d=F[h],p=F[h+1],m=F[h+2],g=F[h+3],w=F[h+4],y=F[h+5],k=F[h+6],S=F[h+7],_=F[h+8],L=F[h+9],R=F[h+10],K=F[h+11],U=F[h+12],G=F[h+13],T=F[h+14],te=F[h+15],Q=F[h+16],
D=F[h+17],z=F[h+18],O=F[h+19],P=F[h+20],j=F[h+21],q=F[h+22],oe=F[h+23],fe=F[h+24],ae=F[h+25],Ee=F[h+26],Be=F[h+27],st=F[h+28],Ke=F[h+29],Ze=F[h+30],Ge=F[h+31],at=F[12],Nt=F[13],vt=F[14],Tn=F[15],ss=F[16],
Fs=F[17],js=F[18],qs=F[19],Ks=F[20],$s=F[21],Ws=F[22],nu=F[23],su=F[24],ma=F[25],ga=F[26],wa=F[27];for(;f<u;f+=4,o++){let os=r^(a?V[o^i]:X[o^i]),Me=e^V[os&255],Re=t^X[os>>>24],Fe=n^J[os>>>16&255],je=s^
Y[os>>>8&255],Ne=0,He=0,Pe=0,Ue=0;h>12&&(Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^at,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^Nt,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>
24]^vt,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Tn,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^ss,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^Fs,Fe=V[Pe&255]^Y[Ue>>>8&255]^
J[Ne>>>16&255]^X[He>>>24]^js,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^qs,h>20&&(Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Ks,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^
$s,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^Ws,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^nu,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^su,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>
16&255]^X[Ne>>>24]^ma,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^ga,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^wa)),Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^d,He=V[Re&255]^
Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^p,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^m,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^g,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>
24]^w,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^y,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^k,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^S,Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>
16&255]^X[je>>>24]^_,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^L,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^R,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^K,Me=V[Ne&255]^Y[He>>>
8&255]^J[Pe>>>16&255]^X[Ue>>>24]^U,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^G,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^T,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^te,
Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Q,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^D,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^z,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&
255]^X[Fe>>>24]^O,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^P,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^j,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^q,je=V[Ue&255]^Y[Ne>>>
8&255]^J[He>>>16&255]^X[Pe>>>24]^oe,Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^fe,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^ae,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^
Ee,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Be,l[f]=c[f]^(ve[Ne&255]|ve[He>>>8&255]<<8|ve[Pe>>>16&255]<<16|ve[Ue>>>24]<<24)^st,l[f+1]=c[f+1]^(ve[He&255]|ve[Pe>>>8&255]<<8|ve[Ue>>>16&255]<<
16|ve[Ne>>>24]<<24)^Ke,l[f+2]=c[f+2]^(ve[Pe&255]|ve[Ue>>>8&255]<<8|ve[Ne>>>16&255]<<16|ve[He>>>24]<<24)^Ze,l[f+3]=c[f+3]^(ve[Ue&255]|ve[Ne>>>8&255]<<8|ve[He>>>16&255]<<16|ve[Pe>>>24]<<24)^Ge}}function gg(r,e,t,n,s,o,i,a,c,l){
let f=(e?n:xt(i))>>>0;if(l<=8){for(let D=0;D<l;D+=4)if(e?n=f:i=xt(f),go(n,s,o,i,r),c[D]=a[D]^le[0],c[D+1]=a[D+1]^le[1],c[D+2]=a[D+2]^le[2],c[D+3]=a[D+3]^le[3],f=f+1>>>0,!t&&!e&&f===0){let z=xt(o)+1>>>
0;if(o=xt(z),z===0){let O=xt(s)+1>>>0;s=xt(O),O===0&&(n=xt(xt(n)+1>>>0))}}e?n=f:i=xt(f),le[0]=n,le[1]=s,le[2]=o,le[3]=i;return}let u=F[0],h=F[1],d=F[2],p=F[3],m=F[4],g=F[5],w=F[6],y=F[7],k=F[8],S=F[9],
_=F[10],L=F[11],R=r-32,K=e?u&255:p>>>24,U,G,T,te;if(e){let D=s^h,z=o^d,O=i^p;U=Y[D>>>8&255]^J[z>>>16&255]^X[O>>>24]^m,G=V[D&255]^Y[z>>>8&255]^J[O>>>16&255]^g,T=V[z&255]^Y[O>>>8&255]^X[D>>>24]^w,te=V[O&
255]^J[D>>>16&255]^X[z>>>24]^y}else{let D=n^u,z=s^h,O=o^d;U=V[D&255]^Y[z>>>8&255]^J[O>>>16&255]^m,G=V[z&255]^Y[O>>>8&255]^X[D>>>24]^g,T=V[O&255]^J[D>>>16&255]^X[z>>>24]^w,te=Y[D>>>8&255]^J[z>>>16&255]^
X[O>>>24]^y}let Q=0;for(;Q<l;){let D=f&255,z=256-D<<2,O=Q+z<l?Q+z:l,P,j,q;if(e){let Ke=f^u;P=G^X[Ke>>>24],j=T^J[Ke>>>16&255],q=te^Y[Ke>>>8&255]}else{let Ke=xt(f)^p;P=G^J[Ke>>>16&255],j=T^Y[Ke>>>8&255],
q=te^V[Ke&255]}let oe=Y[P>>>8&255]^J[j>>>16&255]^X[q>>>24]^k,fe=V[P&255]^Y[j>>>8&255]^J[q>>>16&255]^S,ae=V[j&255]^Y[q>>>8&255]^X[P>>>24]^_,Ee=V[q&255]^J[P>>>16&255]^X[j>>>24]^L;Mk(U,oe,fe,ae,Ee,D,K,e,
a,c,Q,O,R);let Be=O-Q>>>2,st=f+Be>>>0;if(!t&&!e&&st<f){let Ke=xt(o)+1>>>0;if(o=xt(Ke),Ke===0){let Nt=xt(s)+1>>>0;s=xt(Nt),Nt===0&&(n=xt(xt(n)+1>>>0))}let Ze=n^u,Ge=s^h,at=o^d;U=V[Ze&255]^Y[Ge>>>8&255]^
J[at>>>16&255]^m,G=V[Ge&255]^Y[at>>>8&255]^X[Ze>>>24]^g,T=V[at&255]^J[Ze>>>16&255]^X[Ge>>>24]^w,te=Y[Ze>>>8&255]^J[Ge>>>16&255]^X[at>>>24]^y}f=st,Q=O}e?n=f:i=xt(f),le[0]=n,le[1]=s,le[2]=o,le[3]=i}var wg=1073741824;
function yg(r,e,t,n,s,o,i,a,c){let l=a.length,f=l-l%yh;if(f>0)if($r&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>wg?wg:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),m=new Int32Array(
c.buffer,c.byteOffset+u,d);gg(r,e,t,n,s,o,i,p,m,d),n=le[0],s=le[1],o=le[2],i=le[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<d;p++,m+=4)xi[p]=fn(a,m);gg(r,e,t,
n,s,o,i,xi,xi,d),n=le[0],s=le[1],o=le[2],i=le[3];for(let p=0,m=u;p<d;p++,m+=4)Pt(c,m,xi[p]);u+=h}}finally{xi.fill(0)}if(f<l){go(n,s,o,i,r);try{Pt(po,0,le[0]),Pt(po,4,le[1]),Pt(po,8,le[2]),Pt(po,12,le[3]);
for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^po[h]}finally{po.fill(0)}}le[0]=n,le[1]=s,le[2]=o,le[3]=i}function Rk(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;n?wh(r,c,l,i,a):wh(r,i,a,c,l)}var Oc=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},bg=Sc({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){wi(s,!0);let o=16,i=Oc("AAD",0,2**36),a=Oc("plaintext",0,2**36),c=Oc("nonce",12,12),l=Oc("ciphertext",16,2**36+16);Ot(e,void 0,"aes key"),xg(e),c(t.length),n!==void 0&&
i(n.length);let f=fn(t,0),u=fn(t,4),h=fn(t,8);function d(){let m=mg(e,F),g=new Uint8Array(e.length);try{go(0,f,u,h,m);let w=le[0],y=le[1];go(1,f,u,h,m);let k=le[0],S=le[1],_=-(w&1),L=w>>>1|y<<31,R=y>>>
1|k<<31,K=k>>>1|S<<31,U=S>>>1^3774873600&_;for(let G=0,T=2;G<g.length;G+=8,T++)go(T,f,u,h,m),Pt(g,G,le[0]),Pt(g,G+4,le[1]);return mg(g,F),{tw:m,h0:U,h1:K,h2:R,h3:L}}finally{g.fill(0)}}function p(m,g,w,y,k,S){
let _=n?n.length:0,L=fg(g,w,y,k,S.length+_);try{n&&_&&gh(L,n,!0),S.length&&gh(L,S,!0),Rk(L,_,S.length,!0);let R=ug();go(R[3]^f,R[2]^u,R[1]^h,R[0]&2147483647,m)}finally{hg(L)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:y,h1:k,h2:S,h3:_}=d(),L=new Uint8Array(g+o);p(w,y,k,S,_,m);let R=le[0],K=le[1],U=le[2],G=le[3];return Pt(L,g,R),Pt(L,g+4,K),Pt(L,g+8,U),Pt(L,g+12,G),yg(w,!0,!0,R,K,U,G|2147483648,
m,L.subarray(0,g)),L}finally{F.fill(0),le.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:y,h0:k,h1:S,h2:_,h3:L}=d(),R=new Uint8Array(g.length);if(yg(y,!0,!0,fn(w,0),
fn(w,4),fn(w,8),fn(w,12)|2147483648,g,R),p(y,k,S,_,L,R),Pt(mo,0,le[0]),Pt(mo,4,le[1]),Pt(mo,8,le[2]),Pt(mo,12,le[3]),!kc(w,mo))throw mi(R),new Error("invalid polyval tag");return R}finally{F.fill(0),le.
fill(0),mo.fill(0)}}}});var bh=200,Tk=2048,Mc=20,bi=E({stream:Cn(8),next:I,time:C});function un(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,Tk)}function wo(r){return r.slice(0,16)}function vh(r,e){let t=un(e,r).slice(0,bh);return t.every(n=>r.includes(n))?null:t}function vg(r){let e=new Uint8Array(
bh*Mc);for(let[t,n]of r.entries())e.set(se(bi,n),t*Mc);return e}function kg(r){return Array.from({length:bh},(t,n)=>Le(bi,r.subarray(n*Mc,(n+1)*Mc))).filter(({next:t})=>t>0n)}function Sg(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Rc=r=>r?`"${r}" `:"";function yo(r,e=""){if(typeof r!="number")throw new TypeError(Rc(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Rc(e)+"expected integer >= 0, got "+r);return r}function Eg(r,e=""){if(typeof r!="boolean")throw new TypeError(Rc(e)+"expected boolean, got type="+typeof r);return r}function vi(r,e,t=""){if(Sg(r)&&(e===void 0||r.length===e))return r;e!==void 0&&yo(
e,"length");let n=Sg(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Rc(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function kh(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Og(r,e){vi(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Sh(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function Ag(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function Ck(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Mg(r,e){return Ck((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var Rg=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Lk=r=>r/2**32|0,Ik=r=>r>>>0;function Tg(r,e,t,n){let s=Lk(t),o=Ik(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Tc=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){yo(e,"blockLen"),yo(t,"outputLen"),yo(n,"padOffset"),Eg(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Sh(this.buffer)}update(e){kh(this),vi(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=Sh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
kh(this),Og(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Tg(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Eh(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Oh=Eh(new Uint32Array(8),Math.sqrt,-1516613119);var Cg=Eh(new Int32Array(64),Math.cbrt,-366505483),Cc=new Int32Array(new ArrayBuffer(64)),Ah=!1;function _k(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Bk=new Int32Array(8);function Lg(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+Cg[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+Cg[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function Nk(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Lg(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)_k(i,a,o[a>>>2]);return i}function Hk(r,e,t,n){let s=!Ah,o=s?Cc:new Int32Array(16),i=s?Bk:new Int32Array(8);s&&(Ah=!0);try{return Nk(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ah=!1)}}function Pk(r,e){let t=r.outputLen;return Ag(r,119,(n,s)=>Hk(n,s,e,t))}var Mh=class extends Tc{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Cc[n]=e.getInt32(t,!1);Lg(this.S,Cc)}roundClean(){for(let e=0;e<16;e++)Cc[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Rh=class extends Mh{constructor(){super(
32,Oh)}};var Ig=Pk(Mg(()=>new Rh,Rg(1)),Oh);var Uk=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function _g(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function Dk(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!_g(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function Fk(r){let e=Dk(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Bg(r){
if(vi(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var Ng=r=>{let e=8-r.length/4;return Ig(r)[0]>>e<<e};function Hg(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!_g(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function jk(r,e){Hg(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=Ng(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function qk(r,e){Hg(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
Ng(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Th(r,e){let{words:t}=Fk(r),n=qk(t,e);return Bg(n),n}function Pg(r,e){return Bg(r),jk(r,e).join(Uk(e)?"\u3000":" ")}function Ug(r,e){
try{Th(r,e)}catch{return!1}return!0}var gs=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var xo=12,Kk=4,$k=/\u00ad|\u200c|\u200d|\u2060/g;function Lc(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Fg(r){return gs.find(e=>e===r||r.length>=Kk&&e.startsWith(r))}function Wk(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Lc(t).length>0&&Lc(t).every(Fg)).join(`
`)}function Dg(r){return r.map((e,t)=>t===xo-1&&gs[gs.indexOf(e)^1]||e)}var bo=class extends Error{name="PhraseError"},Wr=class r{isBound;#e;constructor(e,t){this.isBound=t,this.#e=ze(e)}static random(e){
return new r(zs(16).map((t,n)=>n<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace($k,""),n=Lc(t).length,s=n>xo?Wk(t):t,o=Lc(s);if(o.length!==xo)throw new bo(`a recovery phras\
e has ${xo} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===xo&&a.length===xo?a:o).map((l,f)=>{let u=Fg(l);if(!u)throw new bo(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?Dg(c):c).join(" "),u=Ug(f,gs)&&new r(Th(f,gs),l);if(u&&!(l&&u.isAdded))return u}throw new bo(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=Pg(Ce(this.#e),gs);return this.isBound?Dg(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new wt(b.recoverySeed(this.#e))}namer(){return new wt(b.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=b.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:n}=qm(e,this.recovery().public,this.namer().public);return[new wt(sn+n),t]}signing(e){return new wt(b.signingSeed([this.#e,e]))}};var Gk=E({binding:Yo,namer:N(v),home:N(ce(Te,Oe))}),jg=Pr(E({first:v,signing:v,certificate:N(lr),end:en(Ma,Gk)}),({end:[r,e],...t})=>({...t,escrow:r,bound:e??null}),({escrow:r,bound:e,...t})=>({...t,end:[
r,e??void 0]})),Ch=r=>r.exportSeed().slice(-64),zk={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},ke=class extends Error{failure;name="KeyError";constructor(e){super(zk[e]),this.failure=e}};function Ic(r){return bg(
Ce(b.sealingKey(Ch(r))),new Uint8Array(12))}function qg(r,e,t){return{number:e,bytes:Ic(t).encrypt(se(xu,r))}}function Kg({bytes:r},e){try{return[Le(xu,Ic(e).decrypt(r))]}catch{return[]}}var Gt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t,n=new wt(
(e.bound?sn:"")+e.first)){this.phrase=t,this.#e=e,this.first=n,this.#t=e.signing===e.first?this.first:new wt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.
restore(Wr.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(sn))return new r(Le(jg,Ce(t)),null);let[n,s]=[new wt(t),t.slice(-64)];return new r({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,n)}static restore(e,t){let n=e.recovery(),s=t?.notes.flatMap(l=>Kg(l,n)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new wt(s.value),null]:e.first();if(!o)
throw new ke(t?"NoAccount":"NeedsHome");let a=r.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new ke("NoAccount");
let c=t?.residence;if(c&&!Tt(n.public,b.residence({...c,user:o.public}),c.signature))throw new ke("NoAccount");return a}static of(e,t,n,s){let[o,i,a]=[e.public,t.recovery(),n===0?e:t.signing(n)],c={recovery:i.
public,appointment:e.sign(b.appointment([o,i.public])),number:n,key:a.public,signature:i.sign(b.certificate({user:o,number:n,key:a.public}))},l=t.isAdded?qg({kind:"First",value:e.exportSeed()},null,i):
null;return new r({first:Ch(e),signing:Ch(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,n]=[this.homeProof(e,ue),e?null:this.#r()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:n?.exportSeed()??null,home:s};return new r({...this.#e,bound:o},this.phrase,this.first)}#r(){let e=this.#e.bound?.namer;return e?new wt(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:n}=this.#e;if(!n)return null;let[{binding:s},o]=[n,n.home&&n.home[0].server===e?.server?n.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#r();if(i)return{binding:s,home:e,signature:i.sign(b.homeProof([e,e?ue:t]))};if(!o)throw new ke("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new ke(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(b.residence({user:this.public,serial:e,home:t}))}}export(){return ze(se(jg,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(sn))throw new ke("OtherRecovery");return r.of(this.first,Wr.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new ke("OtherPhrase");
return new r(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new ke("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ke("Exhausted");return r.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"Appointing",value:n}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>qg(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:n?[n,...s]:s,markers:null,gap:null,residence:null}}sealMarkers(e){return Ic(this.#t).encrypt(vg(e))}openMarkers(e){try{return kg(Ic(this.#t).decrypt(e))}catch{return[]}}open(e){return e.notes.flatMap(
t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Kg(t,n):[]})}};var Ih=r=>Object.freeze(r());function Vk(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function Wg(r){if(!Vk(
r))throw new TypeError("Uint8Array expected")}function _c(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function Gg(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Xk(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function zg(...r){return Xk(...r)}var Yk=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var $g=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Lh=8192;function Jk(r){let e=r.length;if($g!==void 0&&e>=12)return $g.decode(
r);if(e<=Lh)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Lh)t+=String.fromCharCode.apply(null,r.subarray(n,n+Lh));return t}function Vg(r){if(Gg(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Yk[r]-1;return{encode:t=>{Wg(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Xg(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=n[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return Jk(i)},decode:o=>{_c("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=f}return a}}}function Zk(r,e="="){return Gg(r),_c("padding",e),{encode(t){for(;t.length*r%8;)t+=e;return t},decode(t){_c("decode",t);let n=t.length;if(n*r%8)throw new Error("padding: invalid leng\
th");for(;n>0&&t[n-1]===e;n--)if((n-1)*r%8===0)throw new Error("padding: excess padding");return t.slice(0,n)}}}var Qk=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",e1=/[\t\n\f\r ]/,t1=(r,e)=>{_c("base64",r);let t=e?"base64url":"base64";if(r.length>0&&e1.test(r))throw new Error(
"invalid base64");return Uint8Array.fromBase64(r,{alphabet:t,lastChunkHandling:"strict"})},r1=Ih(()=>zg(Vg(6),Xg("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),Zk(6)));var _h=Ih(()=>Qk?{encode(r){return Wg(r),r.toBase64()},decode(r){return t1(r,!1)}}:r1);var vo=Ih(()=>zg(Vg(6),Xg("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var n1=E({group:v,tenure:C,hints:M(Te),invites:M(ce(v,v))}),Yg=ce(mt,n1),s1=[1,2,3],Bc="guildhall:",Jg=4,o1={Scheme:`this is not an invite: an invite starts with "${Bc}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},hn=class extends Error{failure;name="LinkError";constructor(e){
super(o1[e]),this.failure=e}};function Zg(r){return vo.encode(kt(r,Ce(b.link(r)).subarray(0,Jg)))}function Nc(r){let{last:e,web:t=null}=r,n=e?[se(v,e),...t===null?[]:[se(me,t)]]:[];return Bc+Zg(kt(se(
Yg,[1+n.length,r]),...n))}function qn(r){if(!ot(r,A.pasteBytes))throw new hn("TooLarge");let e=r.split(new RegExp(Bc,"i"));if(e.length<2)throw new hn("Scheme");for(let t of e.slice(1).reverse()){let n=i1(
t);if(n)return n}throw new hn("Damaged")}function i1(r){let e=r.replace(/[^\w-]/g,""),n=vo.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Jg);if(s.length>
0&&!s1.includes(s[0]??0)&&Zg(s)===e)throw new hn("Version");let o=a1(n);if(!o||!(Bc+e).startsWith(Nc(o)))return null;if(o.hints.length>A.hints||!o.hints.every(nr)||o.invites.length>A.entries)throw new hn(
"TooLarge");if(!ot(o.web??"",A.addressBytes))throw new hn("TooLarge");return o}function a1(r){try{let e=new cr(r),[t,n]=Yg.read(e);return{...n,last:t===1?null:v.read(e),web:t<3?null:me.read(e)}}catch{
return null}}function c1(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function nr({addresses:r}){
return r.length>=1&&r.length<=A.addresses&&r.every(c1)}var l1=7168;function ko(r){return r.kind==="Loss"&&r.value.order===null}function ws(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function dn(r){return r.kind==="Loss"&&r.value.order?.
value.settles||null}function ys({group:r,lastStrong:e},t){return{version:Ln,group:r,after:e,server:t,overrules:null,settles:null}}function Bh(r,e){let t=r?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return r?.overrules??{owner:r?.settles?.owner??e.owner,owner_key:t}}function Qg(r,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return f1(r,e);if(e.kind==="Loss")return h1(r,e);if(e.kind===
"Amendment")return d1(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>Ct(s.owner_key,b.ownerChange,t)&&Tt(o.key,b.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function f1({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let l=()=>Ct(
r.owner_key,b.order,o)&&Ct(a,b.succession,n)&&Tt(t.key,b.release(n),s),f=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,provisions:{...r,
standby:f}}}function u1({records:r},e){let t=null;for(let n of r){if(n.kind==="Loss"&&t===e)return!0;let s=n.kind==="Amendment"?n.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===
e}function h1(r,e){let{group:t,last:n,provisions:s,tenures:o,current:i}=r,{tenure:a,server:c,key:l,number:f,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:m},{overrules:g,settles:w}]=[Bh(
h?.value,r),{...h?.value}],y=f>i.loss&&f<=r.records.length+l1;if(x(a===o.length&&y&&!(g&&w),"Chain.Link"),h){let R=b.lossOrder(ys(r,c)),K=d!==null||u1(r,c)||o.some(U=>U.server===c);x(K&&b.lossOrder({...h.
value,overrules:null,settles:null})===R,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:Ln,group:t,previous:n,tenure:a,server:c},S=()=>Ct(c,b.loss,e)&&
(!h||Ct(m,b.lossOrder,h))&&(d===null||Tt(i.key,b.entrustment(k),d)),_={server:c,key:l,loss:f,copied:u},L=s.has_standing_order&&(g?.has_standing_order??w?.keeps_standing_order??!0);return{named:e.value,
holds:S,begins:_,owner:p,provisions:{owner_key:m,has_standing_order:L,standby:null}}}function d1({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>Ct(r.owner_key,b.amendment,t)&&Tt(e.key,b.amendmentWitness([t,n]),s)&&(i===null||n===null||Tt(i,b.consent(t),n)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function pn(r){return r.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.value.order?b.lossOrder(e.value.order.value):[])}function Hc(r){if(r.kind==="Genesis")return[r.charter.value.owner];if(r.kind==="Owner")return[r.change.value.owner];
let e=r.kind==="Amendment"?r.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:ws(r)?.owner_key;return t?[t]:dn(r)?.owner_keys??[]}function e0(r){return r.records.flatMap(Hc).filter((e,t,n)=>e!==
n[t-1])}function Pc(r,e){let[t,n]=[e0(r),e0(e)];return n.every((s,o)=>s===t[o])?t.slice(n.length):null}function mn(r,e){let t=r.partsFrom(e),n=t!==null&&[r,e].some(o=>o.records[t]?.kind==="Loss"),s=pn(
e.records).at(-1);return r.provisions.owner_key===e.provisions.owner_key||n&&Pc(r,e)!==null||pn(r.records).some(o=>o===s)}function Nh(r,e){let[t,n]=[r.contest(e),r.partsFrom(e)];if(t!=="Undecided"||n===
null)return t==="Longer"||t==="Wins";let s=t0(e,n)>t0(r,n);return r.provisions.owner_key===e.provisions.owner_key?s:mn(e,r)||s&&!mn(r,e)&&!n0(r,n)}function r0(r,e){return r.contest(e)==="Undecided"&&(Nh(
r,e)||mn(r,e))}function n0(r,e){let t;return r.records.some((n,s)=>(t=Hc(n).at(-1)??t,s>=e&&dn(n)!==null&&t===r.provisions.owner_key))}function t0(r,e){let t=r.records.slice(e).filter(c=>!ko(c)),n=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):pn([c])),o=r.tenures.findLastIndex(({record:c})=>r.hashes.indexOf(c)<e),i=new Set(r.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(n0(r,e)),n,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var s0=4;function o0(r,e){let t=e.flatMap(o=>{let i=r.partsFrom(o),a=mn(o,r)&&!mn(r,o)&&Pc(o,r)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[n]=t.sort((o,i)=>i.keys.length-o.keys.length),s=n?.keys.
length?n.rival:r;return{left:p1(r,t),carried:m1(r,t,s),owner:s.owner,owner_keys:n?.keys??[],keeps_standing_order:t.every(({rival:o})=>!mn(s,o)||o.provisions.has_standing_order)}}function p1(r,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...pn(i).reverse(),...Ph(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
f0(r)/s0))}function m1(r,e,t){let n=Math.floor(Uc(r)/s0);return e.flatMap(({rival:s,fork:o})=>{let i=se(M(gt),s.records.slice(o)).length<=n/e.length,a=s.records.findLastIndex(l=>i||Hc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=se(M(gt),s.records.slice(o,a+1));return c.length>n&&s.last!==t.last?[]:(n-=c.length,{shared:o,records:c})})}function i0(r,{left:e,carried:t,
owner:n,owner_keys:s},o){if(e.length>f0(r)||u0(t)>Uc(r))return!1;let[i,a]=[t.map(o),s.at(-1)??r.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return n===r.
owner;let[c]=i;return c?.owner===n&&mn(c,r)&&`${Pc(c,r)}`==`${s}`}function a0(r,e,t){let n=pn(e.records).at(-1);return!!n&&r.left.includes(n)&&(c0(r,n)||mn(t(),e))}function c0({carried:r},e){let t=r.flatMap(
ki);return pn(t).includes(e)||Ph(t).some(n=>c0(n,e))}function ki(r){return Le(M(gt),r.records)}function Hh(r,e){let t=n=>l0([n]).some(s=>ki(s).some(o=>b.record(o)===e||t(o)));return r!==null&&(r.has(e)||
r.records.some(t))}function l0(r){return r.flatMap(e=>ws(e)??dn(e)?.carried??[])}function Uc({records:r}){return A.overruledBytes-u0(l0(r))}function f0({records:r}){return A.leftOrders-Ph(r).reduce((e,t)=>e+
t.left.length,0)}function u0(r){return r.reduce((e,t)=>e+t.records.length,0)}function Ph(r){return r.flatMap(e=>dn(e)??[])}function h0(r){return r}var Uh=2,Gr=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&b.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===Uh,standby:null};x(c===Ln||u.has_standing_order,"Chain.Version");let h={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new r(e,[n],l,u,[h],h,
[e]).extend(s,[()=>Ct(l,b.charter,o)&&Tt(f,b.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=A.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof De)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=se(_n,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(ko));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((n,s)=>n!==(e.hashes[s]??n));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
ko).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e,s=(o,i)=>{let a=i>=t&&dn(o);return a&&a0(a,e,()=>this.upTo(i+1))};return d0(this.records.slice(t)).some(o=>b.record(o)===n)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=Uc(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every(ko)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,n]=[e.shared,ki(e)];return t>0&&this.fork({skipped:t,records:n})===t?this.upTo(t).followedBy(
n):null}catch(t){if(t instanceof De)return null;throw t}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>b.record(o)!==n[i]);return s<0?null:e+
s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=ws(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=dn(o);return x(!a||i0(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,
provisions:a}=Qg(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===Ln,"Chain.Version"),t.push(s);let c=b.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,f=o?[...this.tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,f,l,h)}};function d0(r){return r.flatMap(t=>ws(t)??[]).map(ki).flatMap(t=>[
...t,...d0(t)])}function Dc(r){let{hint:e,name:t,web:n}=r.value;return nr(e)&&ot(t,A.labelBytes)&&ot(n??"",A.addressBytes)&&Ct(e.server,b.card,r)?r:null}var Si={request:500,tail:2e3},xs=[3e4,6e4],Dh=[6e4,12e4],Kn=5e3,jc=[1500,2e3],qc=6e4,Fh=5e3,Kc=5e3;function Rr(r){return 2e3<<Math.min(r,3)}function jh(r,e=Kn){return Math.min(20*2**Math.max(r-1,0),e)}
function qh(r,e){return Math.floor(r*e/65536)}var Fc=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){
return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+qh(t-e,this.random)}afterBackoff(e,t){let n=jh(e,t),s=Math.max(n-Kn*4/5,0);return this.after([s,n-s])}};var Kh=2**31-1;function At(r,e){return yr(new Promise(()=>{}),r,e).then(()=>{})}function yr(r,e,t){return new Promise((n,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Kh),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function ft(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await yr(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function W(){return new AbortController().signal}function bs(r,e){return jh(r,e)*Math.random()}function $c(r,e){return At(bs(r,3e4),e).
catch(()=>{})}async function Wc(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await At(s,t)}}var $h={first:350,margin:100,page:1e4},vs=A.statusPeriodMs*1.5,Gc=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?$h.page-vs:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,$h.margin):$h.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},zc=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[l,f]=[0,!1];try{let u=cg(e.call({...t,connected:c}),d=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||n?.(d)}),h=async(d,p,m)=>{let g=performance.now()+d+vs-A.statusPeriodMs,w=()=>Math.max(g,this.heardAt+vs),y=async S=>{for(let _=-1;_!==l;await m(S))
await ft(L=>[Wc(w,()=>o.timeoutMs(),L),p(L)],1/0,S),_=l},k=await ft(S=>[u.next(),y(S)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw ho(d.value);if(f=!s?.(d,i)&&d.kind!=="Status",f)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new tt(i,u,l>0)}}};var p0={bytesPerSecond:16e3,mostSeconds:4},g1=256,So=class extends Error{},Vc=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=g1&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ei(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ei=class r{transport;server;addresses;isCrowded;path=new Gc;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[se(ce(mt,ct),[za,se(om,t.wanted)])]:[],s=kt(Uint8Array.of(Vo),se(nm,e),...n),o=new Set,i=async c=>{for(let l=performance.now()+m0(s);;l=performance.now())await this.untilSilent(o,()=>l+
vs,t,c),t.silent?.()},a=async c=>{let l=({address:f})=>(this.transport.inLineUntil?.(this.server,f)??0)>0;for(;;)await At(2*A.statusPeriodMs,c),[...o].some(l)&&t.inLine?.()};try{return await ft(l=>[this.
ask(s,o,t,l),i(l),a(l)],1/0,t.signal)}finally{for(let c of o)c.own.abort(),t.isErrand&&c.heardAt<0&&this.avoid(c.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[
this,n],f=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(y=>!f.has(y)&&![...t].some(({address:k})=>k===y)),m;if(p!==void 0){let y=((o.
rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!l||a==="history"?vs:y-o.timeoutMs(),S=performance.now()+m0(e)+k,_=new zc(o,this.transport,{server:i,address:p,lane:a,body:e},
n,S);t.add(_),m=_}else if(t.size>0)f.clear(),m={dueAt:performance.now()+bs(++h,2*A.statusPeriodMs),isLate:!1};else throw new re([...f.values()]);let g=y=>this.untilSilent(t,()=>m.dueAt,n,y),w=await ft(
y=>[...[...t].map(k=>k.outcome.then(()=>k)),g(y)],1/0,s);if(w){let y=await w.outcome;if(t.delete(w),!(y instanceof tt))return this.win(y,t);this.avoid(w.address),f.set(w.address,y);let k=y.cause instanceof
fo&&t.size===0;if(c&&y.wasHeard||k||y.cause instanceof wc)throw new re([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+vs,this.transport.inLineUntil?.(this.server,a)??0);return Wc(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new So);this.disconnect([s])}return e}};function m0({length:r}){return Math.min(Math.floor(r/
p0.bytesPerSecond),p0.mostSeconds)*1e3}function Xc(r){if(r.kind==="Problem")throw ho(r.value);return r}async function sr(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await ft(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new tt(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof re?i.errors:[new tt(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>it(l,"Busy")||it(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Oi=E({commits:I,messages:I});function Eo(r){return{...r,isLeft:!0}}function Tr(r){return{commits:r,messages:r}}function w0(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>he(c)===he(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:rt(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:rt(i,o(r.messages))}}}}
function y0(r,e){return e&&r!=="Full"?"Messages":"Full"}function x0(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Wh({commits:r,messages:e},t){return{commits:qe(r,
t),messages:qe(e,t)}}function Gh({commits:r,messages:e},t){return{commits:rt(r,t),messages:rt(e,t)}}function ks(r,e,t=e){return r&&{...r,...Wh({...r,commits:qe(r.commits,t)},e)}}function b0(r,e){return r&&
{...r,commits:e.renumbered(r.commits),messages:e.renumbered(r.messages)}}function zh(r,e,t){return g0(e,r)?t:g0(t,r)||w1(e,r)?e:y1(e,t)}function g0(r,e){return r?.commits===e?.commits&&r?.messages===e?.
messages&&r?.isLeft===e?.isLeft}function w1(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function y1(r,e){if(!r||!e)return r??e;let t={commits:rt(r.commits,e.commits),
messages:rt(r.messages,e.messages)};return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?Eo(t):t}function qe(r,e){return r<e?r:e}function rt(r,e){return r>e?r:e}var v0=32,x1=200n,gn=2n**64n-1n,Ai=E({stream:v,position:I,id:v,tenure:C}),Yc=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===gn&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+x1);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var k0=4096,b1=E({record:v,position:I}),Vh=E({losses:M(I),base:I}),Xh=({losses:r,base:e})=>new Pn(r,e),E0=E({numberings:M(ce(v,Vh)),aside:M(ce(b1,Ai))});function O0(r,e){return(r.current.loss>0||e.current.
loss>0)&&!e.continues(r.current.record)}var Jc=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??Pn.PLAIN}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.
push([{record:s.record,position:Ie(s,n.position)},n])}this.aside=this.aside.slice(-k0)}follow(e,t,n){let s=this.aside.filter(([o,i])=>i.stream===t&&v1(o,e,n));return s.length>0&&(this.aside=this.aside.
filter(o=>!s.includes(o))),{survivors:s.map(([,o])=>o),rewind:this.renumber(t,n)}}renumber(e,t){let n=this.numbering(e);return t.base>0n?this.numberings.set(e,t):this.numberings.delete(e),S0(n,t)}saved(){
return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:n}){let s=new Map(t.map(([c,l])=>[c,Xh(l)])),o={ours:new Map,theirs:new Map},i=e&&Ie(e.current,0n);for(let c of new Set(
[...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??Pn.PLAIN],u=l.base!==i&&(f.base===i||f.base>l.base),h=u?this.renumber(c,f):S0(f,l);h!==null&&o[u?"ours":"theirs"].set(c,
h)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...n.filter(([,{id:c}])=>!a.has(c))].slice(-k0),o}};function S0(r,e){let t=r.parting(e);return t===null||e.position(t)-
t>r.base?null:qe(r.position(t),e.position(t))}function v1({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Mi=5e3,k1=2e3,Oo=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!Hh(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Yh(s),s]));this.hints=[...n.values()].slice(0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Kr;
if(this.evidence=n.evidence??this.evidence,(this.wanted&&Hh(n.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&
e.card&&nr(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new ln(n.evidence)}merged(e){try{return Gr.merge(this.group,this.chain,e)}catch(t){let n=t instanceof De&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw n&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&O0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=Dc(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Yh(t)===Yh(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,
certificate:t.credential},c=b.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw ms(t)}searchLinks(){let e=this.user.links.to(ue,[{server:ue,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=Xc((await e.call(n,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Kr}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await sr(({signal:n})=>e.call(t,{signal:n}),k1,W())}async askOnce(e){let t=Math.min(Mi,this.user.timeLimitMs),{errors:n}=await sr(
({signal:s})=>this.ask(e,{signal:s}),t,W(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function Yh({server:r,addresses:e}){return`${r}@${e}`}function Ao(r,e){let{joined:t,floor:n,demoted:s,naming:o}=r;return{...r,joined:e.position(t),floor:e.position(n),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function S1(r,e){
let{origin:t}=r;return{...r,origin:t&&{...t,position:e.position(t.position)}}}function E1(r,e){let t=r.naming&&{...r.naming,position:e.position(r.naming.position)};return{...r,naming:t,created:e.position(
r.created)}}var A0={Roster:Ao,Bans:(r,e)=>e.position(r),Invites:S1,Channels:E1};function Zc(r,e){let t=e?jr(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function Mo(r){return BigInt.asUintN(
40,r)}function Ss(r){return Mo(r)-(r>>40n)}function Qc(r){return 1n<<BigInt(r)}function M0({level:r,start:e}){return e+Qc(r)}function O1(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%Qc(s+1)===0n&&n+Qc(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
Qc(s)}return t}var zr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?M0(e):0n}root(){let e=ue;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=O1(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(M0).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function R0(r,e,{position:t,peaks:n,...s}){let o=zr.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Ri(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function Mt(r){return{stream:r.stream,position:r.position,id:b.commit(r)}}function Vr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function el(r,{header:e,peaks:t,closing:n},s){
if(r.position>=s.tree.size-1n||!Vr(Mt(e),r))return!1;let o=zr.EMPTY.fill(r.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(r.id),n)}function Es(r){return r.tenure+(r.class==="Seal"?1:
0)}function T0(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:Es(e),time:i}}function Jh(r,e,t,n){return x(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(n)===e.state,"Link.Roots"),T0(r,e,t,n)}function C0(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(e.end-1n,t):
null;x(o,"Link.Peaks");let i=s.reduce(I0,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),Jh(r.group,n.value,o,i))}function L0(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||on(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?jr(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>ne(
n)&&(h==="Citation"||h==="Extensions");x(i!=="Message"||a.every(c),"Link.Roots");let l=M1(r.roots,a),f=o?Kt(t,n,e.entry):ue,u={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:r.tenure,time:e.time,class:i,messages:Zc(r.messages,o?e.entry:null),state:b.state(l),author:o?Et(e.entry):e.author,entry:o?b.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:T0(t,u,s,l)}}var A1=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions"];function M1(r,e){let t=r,n=-1;for(let s of e){let o=A1.indexOf(s.kind),
i=I0(t,s);x(o>n&&b.state(i)!==b.state(t),"Link.Roots"),[t,n]=[i,o]}return x(t.citation>=r.citation&&t.members<Vs,"Link.Roots"),t}function I0(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"\
Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.value};case"Channels":return{...r,channels:e.value};case"Citation":return{
...r,citation:e.value};case"Extensions":return{...r,extensions:e.value}}}function tl(r,e,t=b.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&Ct(n.key,t,e),"Signature"),e}function rl(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&Ct(t,b.flatStatement,e);return tl(r,e,n?b.flatStatement:b.statement)}function Cr(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=tl(r,t);return x(n.value.request===e,"\
OtherRequest"),n}var R1=5;function _0(r,{tenure:e,time:t,signature:n},s){let o={group:r.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===r.current.number&&Math.abs(
t-s)<=R1&&Ct(r.current.key,b.statement,{value:o,signature:n})}function B0(r,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:n})=>n==="Joined")?!1:(Cr(r,b.ask(e),t.value),!0)}function N0(r,e,t){
x(t.kind==="Verdicts","Shape");let n=Cr(r,b.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.kind==="Refused")return Fr(c.value);
x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===rg(r.group,i),"Receipt"),x(l.class===jr(i.entry.content)&&l.author===Et(i.entry),"Receipt"),x(!P0(l)||i.entry.content.kind===
"Decline","Receipt");let f=r.tenures[l.tenure];return x(f,"Receipt"),{...Mt(l),position:Ie(f,l.position)}});return{statement:n,results:o}}function $n(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,b.
ask(e),t.value),{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function nl(r,e,t){let{statement:n,verdict:s}=$n(r,e,t);return x(s?.kind==="Refused"||
s?.kind==="Handoff","Shape"),{statement:n,verdict:s}}function sl(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,b.ask(e),t.value);return x(n.value.verdicts.length===0,"Shape"),{statement:n}}function Zh(r,e=[]){
return{kind:"Check",held:b.heldHeads(r.map(({id:t})=>t).sort()),channels:e.toSorted()}}function H0(r,e,t,n){x(n.kind==="Verdicts","Shape");let s=Cr(r,b.ask(e),n.value),[{heads:o,verdicts:i},{operation:a}]=[
s.value,e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.held===Zh(t).held,"Shape"),{statement:s,heads:t})}function P0({
state:r}){return r===ue}function Ti({verdicts:r}){return r.flatMap(e=>e.kind==="Committed"&&!P0(e.value)?[e.value]:[])}function xr({value:r}){return[...r.heads,...Ti(r).map(e=>Mt(e))]}function U0(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,$n(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Qh({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function Ci(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Qh(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Ve(o.evidence)}var Os=120;function Li({kind:r}){return r==="Message"?r:["Ban","Kick","Purge","Retract","Revoke"].includes(r)?"Removal":"Other"}function ol(r){return Li(r)!=="Removal"&&!["Join","Accept","SetHome"].includes(
r.kind)}function il(r){return!Qt(r)&&!er(r)&&r.kind!=="Create"}function br({content:r,annex:e}){return Qt(r)||r.kind==="Create"?null:e.turn}var Xr=0;function D0(r,e){return r==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(r)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(r)?"Keep":r==="DeadlineTooFar"||r==="WrongTurn"?"\
Sign":"Fail"}function al(r){return!["DeadlinePassed","NotMember","Unsettled"].includes(r)}function F0(r,e){return e>1?"Split":r==="Length"||r==="Circles"?"Fail":"Keep"}var j0=["Lost","Doubtful","Unsee\
n","Kept"];function q0(r,e,t){return!r||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function Ii(r,e){return e!==null&&String(se(Or,r))===String(se(Or,e))}function K0(r,e,t){return e<=r?"Keep":t?"Sign":
"Fail"}function $0(r){let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function W0(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-
e.changes)>0}var T1=de({Waiting:{},Sent:{record:v,position:I},Refused:{refusal:Da},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Hu}}),C1=E({position:I,time:C,stream:v,record:v}),ed={id:me,number:I,signings:C,changes:C,
stream:v,authorHash:v,since:I,lastDeadline:C,status:T1,addressed:N(Rt)},G0=E({...ed,isPlain:Se,kind:St("Message","Removal","Other"),unanswered:N(I),intent:N(Or),landings:M(C1),isMoot:Se,judged:N(v),isTold:Se}),
As={addressed:null,intent:null},cl={...As,status:{kind:"Discarded"}},td={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function _i(r,e){let{stream:t,entry:n}=e,s=Et(n);return{
...td,id:r??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:n.deadline,status:{kind:r===null?"Unknown":"Waiting"},addressed:e,isPlain:r===null,kind:Li(n.content)}}var Wn=({
isPlain:r,id:e})=>`${Number(r)}${e}`,ut=({status:r})=>r.kind==="Waiting",Gn=({addressed:r})=>r?.entry.deadline??Xr,zn=r=>Gn(r)!==Xr,wn=r=>It(r)?.kind==="Create";function It({addressed:r,intent:e}){return r&&
(e??r.entry.content)}function vr({addressed:r}){return r!==null&&jr(r.entry.content)==="Purge"}function Ms({status:r,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(r.kind)&&!e&&!t}
function ll(r){let e=It(r);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function Lr({addressed:r}){return{
unanswered:null,addressed:!r||r.entry.deadline===Xr?r:{...r,entry:{...r.entry,deadline:Xr}}}}function fl({addressed:r}){if(r?.entry.content.kind!=="Join")return{...As,isMoot:!0};let[{stream:e,entry:t},
n]=[r,r.entry.content];if(!n.profile.name)return{};let s={...n,profile:{...n.profile,name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,
content:s,annex:o,deadline:Xr}}}}function ul({status:r},{position:e,stream:t,record:n}){return r.kind==="Discarded"?{}:{status:{kind:"Sent",record:n,position:e},stream:t,isTold:!1}}function Bi(r,e){let{
position:t,stream:n,record:s}=e;return r.some(o=>o.position===t&&o.stream===n&&o.record===s)?r:[...r,e].sort((o,i)=>Number(o.position-i.position))}function z0(r,e){let t=({status:a,signings:c,changes:l})=>({
isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[n,s]=W0(t(r),t(e))?[r,e]:[e,r],o={...n,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(Bi,o.landings),isMoot:o.
isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...As}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,Gn(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.
isTold].join();return i(o)===i(r)?r:o}var V0=r=>zn(r)||r.landings.length>0;function L1({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}function I1({storedMember:r,numbering:e},t){return r.floor<=e.index(t)}var hl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:n,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(V0);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await n.probe(W());if(i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;for(let c of e.due())this.takeUp(c);for(let[
c,l]of e.queues()){let f=l.filter(V0);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof re)throw u;i.failures.push(u)}}return i}takeUp(e){
let{record:t,fates:n,user:s}=this.parts.requester,o=n.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,n.judging(vr(e)||!s.asksBeforeRepeating&&It(e)?"Waiting":o))}hasMetLoss(e){let{chain:t,fates:n,user:s}=this.
parts.requester,o=e.addressed&&e.unanswered!==null&&zn(e)?br(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&o!==null&&o!==t?.epoch&&!n.isJudged(e)}async search(e,t,n,s){let{
reader:o,requester:i}=this.parts,a=L1(n,e);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"From",start:0n,count:0},W())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){
let u=c.latest(f);if(!u||!ut(u)||u.signings!==f.signings)continue;let h=It(u);if(u.isMoot||!h){c.change(u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknow\
n"));continue}let d=er(h)?0:Gn(u),p=K0(d,n.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(u,p==="Sign"?Lr(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let n=It(e)?.kind;return vr(
e)&&e.judged?!0:t?e.unanswered===null||I1(t,e.unanswered):n==="Join"||n==="Accept"?!0:n==="Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,n){let{reader:s,
requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let y=this.searched.get(m);
return y?.breaks===n&&y.stream===e?y.next:qe(g,(w&&i.retractedBy(w.entry)?.unanswered)??g)},u=l.map(f).reduce(qe),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(Gn)),p=l.every(
({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,W(),{ofMessages:p}))if(this.parts.erasures.noteCommits(n,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.
searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)this.searched.set(m,{breaks:n,stream:e,next:u})}};var Vn=2n**64n-1n;function _t(r){return{kind:"Before",end:Vn,count:r}}function X0(r){return{kind:"MessagesBefore",start:0n,end:Vn,count:r}}function Rs({kind:r}){return r==="From"||r==="MessagesFrom"}function Ni({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function Y0({kind:r}){return r==="MessagesBefore"}function rd(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function Ts(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[rd(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=Rs(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function J0(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}var _1=8,nd=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function Z0({reader:r},e,t){let n=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;n.length>0;){let s=n.splice(0,_1),o=await Promise.all(s.map(i=>r.read(
e,{kind:"From",start:i,count:1},W()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&Xm(a))throw new nd(i)}}async function dl(r,e,t){let[n,s]=[
r.requester.losses.numbering(e),[]];for(let o of t)for(let i of n.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await B1(r,e,i.start)||s.push(i);return s}async function B1({reader:r},e,t){let{page:[
n],state:s,member:o}=await r.read(e,{kind:"From",start:t,count:1},W());if(n?.position!==t)return t<o.floor;if(!n.entry?.annex.covers.some(Boolean))return!1;let{author:i}=n.entry;return(await r.members(
e,[i],W())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===n.index)}function Hi({reader:r,requester:e},t){let n=r.heads.get(t),s=n&&e.chain?.tenures[n.tenure];return s?Ie(s,n.position):0n}async function sd(r,e,t,n){let[{record:s,fates:o},i]=[r.requester,It(e)];if(!e.addressed||
!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<r.user.key.keys.number&&e.landings.length>0&&(i.kind==="Invite"||i.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let l=N1(r,e)??await H1(r,e.stream,{...e.addressed.entry,deadline:t,content:i});if(n!==r.requester.breaks)return;if("kind"in l)return s.change(e,{...o.judging("Lost"),status:l,
isTold:l.kind==="Lost"});let[f,u]=[Q0(r,e.stream,l),wn(e)?0n:Hi(r,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Et(f.entry),intent:l.content===i||Ii(l.content,i)?null:i,since:e.signings>
0||e.isPlain?qe(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function N1({reader:r,requester:e,directory:t},{isPlain:n,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return n||r.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:r.heads.has(t.group)?"NoAccess":"NotMember"}}function Q0({user:{key:r},directory:{group:e}},t,n){let s={...n,annex:{
...n.annex,signer:r.signerOf(n.content,t===e)}},o=s.content.kind==="Create"?an(e,s):t;return{stream:o,entry:{...s,signature:r.sign(Kt(e,o,s))}}}async function H1(r,e,t){let{requester:n,reader:s}=r,[{chain:o,
record:i},a]=[n,n.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ie(o.current,0n),[{content:l,salt:f},u]=[t,il(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await dl(
r,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===void 0)return{kind:"\
Lost"};l={...l,position:h}}else if(Qt(l)){let h=await n.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??-1))return{kind:"Los\
t"};u=h}else if(l.kind==="Create"&&e!==r.directory.group)u=o?.current.number??null;else if(er(l)){let{state:h}=await s.read(e,_t(0),W());f=f.slice(0,16)+pc(h.tip.tree.size).slice(16)}return{...t,content:l,
salt:f,annex:{...t.annex,turn:u}}}function ew(r,{addressed:e,landings:t},n){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,r.requester];if(n==="StaleChain"&&o.content.kind==="Create")return o.
annex.turn!==i?.current.number;if(n==="StaleChain")return br(o)!==null&&br(o)!==i?.epoch;if(n==="WrongKey")return t.length>0&&Q0(r,s,o).entry.signature!==o.signature;let[{content:c},l]=[o,a.numbering(
s)];return n!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!Ii(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var P1=49152,U1=4,D1=5,ml=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new hl(e)}async rounds(e){let t;for(let[n,s]=[e.work(),0];n>0;n=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<n?0:s+1,s>D1)throw new re([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:n},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(pl(e,s).flat().filter(zn));if(await n.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=pl(e,s).map(l=>tw(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:U1},c)),await n.persist(),s.failures.length>
0)throw s.failures[0];if(e.held().length>0)throw new tr;return a}async signFronts(e,t){let{requester:n,reader:s}=this.parts,o=a=>t.hasSnapshot||wn(a)||s.heads.has(a.stream);(!n.time.isKnown||![...e.queues().
values()].flat().every(o))&&await s.probe(W());let i=n.deadline();for(let a of pl(e,t))try{for(let c of a.filter(l=>!zn(l)))await sd(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.
push(c)}for(let a of pl(e,t).flat().filter(zn))n.record.change(a,{unanswered:a.unanswered??Hi(this.parts,a.stream)})}async send(e,t){let[{requester:n,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.
makeRoomForReceipt(o.stream,W(),performance.now());let i=e.flatMap(({addressed:c})=>c??[]),a;try{a=await n.submit(i,{signal:W()},!0)}catch(c){if(!(c instanceof yt))throw c;let l=F0(c.quota.kind,e.length);
if(l==="Keep")throw c;return l==="Fail"&&n.record.change(o,{status:{kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l=="string"?await this.noteRefusal(
e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:he(l.position)});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,n){let[{record:s},o]=[
this.parts.requester,D0(t,ew(this.parts,e,t))];o==="Renew"?(await sd(this.parts,e,Gn(e),n),this.parts.hastenOutbox()):o==="Sign"?s.change(e,{...Lr(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):
o==="Fail"&&s.change(e,{...t==="NotMember"?{}:Lr(e),status:{kind:"Refused",refusal:t}})}};function tw(r,e){let t=r.findIndex(n=>!e(n));return r.slice(0,t<0?void 0:t)}function pl(r,{searched:e}){let t=n=>[
Gn(n),n.addressed&&zn(n)?br(n.addressed.entry):null];return[...r.queues().values()].map(n=>{let s=0;return tw(n.slice(0,Math.min($0(n.map(t)),A.entries)),o=>{let i=s<P1;return s+=ll(o),i&&!o.isMoot&&(o.
landings.length===0||e.has(o.authorHash))})})}var F1=32,j1=32;function id({tenures:r}){return r.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var rw=E({edition:C,loss:C,start:I,dates:M(ce(I,C)),rises:M(ce(I,Oi))}),od=r=>Ie({loss:r},0n),Cs=class r{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:n,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,n,[...s],[...o]]}noteDelivery(e,t){this.start=qe(this.start,e);let n=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[n];s?.[0]!==e&&(s?.[1]===t&&Zt(s[0])===Zt(e)?this.dates[n]=[e,t]:this.dates.splice(n+1,0,[e,t]),this.dates.length>F1&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([n,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return Zt(i)===Zt(n)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:n}){let s=([a,c])=>a-e||c.commits-t||c.messages-n;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:n}]);let[o,i]=this.rises;o&&i&&this.rises.length>j1&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([n])=>n<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}hasMet({start:e,end:t}){return this.dates.some(([n])=>e<=n&&n<t)}settleShown(e,t){let n=[{start:0n,end:t.position(0n)},{start:od(e+1),end:od(Zt(this.dates.at(-1)?.[0]??
0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],n}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),n=t(this.loss)?
this.loss:0,s=([c,l])=>t(Zt(c))&&e.every(([f,u])=>f<=Math.max(Zt(c),n)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+
1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:od(Zt(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new r(e):this;this.start=qe(this.start,
e.start);for(let n of e.dates)this.noteDelivery(...n);for(let n of e.rises)this.noteRise(...n);return this}};var q1=1024,Ls=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.keys();if(n&&this.left.size>q1)for(let s of[this.left,this.trails])
s.delete(n)}rewind(e,t,n){this.set(e,ks(this.progress(e),t,n))}mergeTrails(e){for(let[t,n]of e)this.trails.set(t,this.trails.get(t)?.merged(n)??new Cs(n))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},ad=class extends Ls{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(n=>{let s=n.
get(e)??new Cs({loss:this.loss,start:t});return n.set(e,s),s})}noteDelivery(e,t){for(let n of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)n.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
ks(this.progress(s),t.position):this.progress(s);n.set(s,zh(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,n){super.rewind(e,t,n),this.bases.has(e)&&this.bases.set(e,ks(this.bases.get(e),t,n))}},
Ro=class{kept=new Ls;released=new Ls;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new ad(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new Ls,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,Eo(t))}rewind(e,t,n=t){this.rewinds.set(e,ks(this.rewinds.get(e),t,n)??{commits:n,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,n)}renumber(e,t){for(let n of[this.kept,this.released,this.session])n?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let n=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,Eo(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:ks(o,
a),l=i===void 0?c:ks(c,i.messages,i.commits);for(let f of n)f.set(s,zh(void 0,f.progress(s),l))}for(let s of n)s.mergeTrails(e.trails)}release(){this.released=new Ls(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function nw(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,b.appointment([r,e]),t],[e,b.certificate({user:r,number:n,key:s}),o]]}function sw({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?nw(r,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?nw(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,b.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??r,s,n],...a.filter(c)]}var K1={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked"};function gl(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{
...r,guarded:n>=lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[K1[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||qr(e)===r.heir)?{...r,heir:null}:r}function ow(r){
if(r.kind==="Channel")return r.value.kind!=="Archive";if(r.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;
return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function cd(r){return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+he(n)-he(t),0n)>A.purgePositions}
function wl(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind==="PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function iw(r,e,t){return r.closed&&ow(
e)?"GroupClosed":r.locked&&t==="Member"&&ow(e)?"Locked":r.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":r.guarded&&t!=="Owner"&&cd(e)?"Guarded":null}function aw({content:{kind:r},annex:e}){return r===
"Message"||["Join","SetName","SetProfile"].includes(r)&&e.covers[0]?.kind==="Salt"}var yl=r=>[`Owner ${r}`,`Moderator ${r}`];function xl({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:cd(e)?`Eraser ${r}`:wl(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function fw(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function uw({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?yl(r):[...yl(r),"Floor"];if(e.kind==="PassOwnership")return yl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:er(e)?["Floor"]:[]}function cw({
author:r,content:e}){let t=`Moderator ${r}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${r}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${r}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function $1(r,{joined:e,joined_at:t}){return uw(r).includes("Floor")&&ng(r)<e&&r.deadline<=t+A.deadlineS}function hw({group:r,
records:[e]},t){let n=e?.kind==="Genesis"?e.charter.value.salt:"";return gc(t===r?n:t)}function lw(r,e,t,n){let[{group:s,records:o,tenures:i},a]=[r,e!==r.group&&!ne(e)],c=hw(r,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(yl));if(ne(e))for(let p of n??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,cw(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?an(s,p)===e:m===i[0]?.owner:fw(f,xl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=cw(p),g=m?[m[0]]:uw(p);x(g.length>0&&d(p),"Warrant");for(let y of g)f.add(y);let w=p.content.kind==="PassOwnership"?p.content.user:
qr(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,n].some(y=>y?.has(`Gone ${w}`))}return f}function W1(r,e,t){if(ne(r)){let n=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return n<
0?t.length:n}return e?Math.max(0,t.findIndex(({content:n})=>n.kind==="Create")):0}function dw(r,e,t,n,s){let[o,i]=[e!==r.group&&!ne(e),hw(r,e)],c=(!o||i!==null||t?.floor===0n?n:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[xl(h)]:[]);if(t?.floor&&i==="Full"&&x(s.some(h=>$1(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=W1(e,o&&i!==null,s),f=l>0||ne(e)?lw(r,
r.group,s.slice(0,l)):void 0,u=lw(r,e,s.slice(l),f);return x(c.every(h=>fw(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?r.group:e,entry:h}))}function bl({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*ld(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function pw(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function fd({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}function ud({
entry:r,index:e},{losses:t}){if(r?.content.kind!=="Missing")return;let n=t.find(s=>he(s)+1n===e);x(n!==void 0&&r.content.ranges.every(({end:s})=>s<=n),"Entry")}var Xn=class{chain;signed=[];proofs=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=C0(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&Ss(a)===Ss(i),l=a===i||c&&Mo(a)>Mo(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=A.slots){return this.linkEach(e,[...ld(new cr(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Le(Kp,i);x(!(this.isOwedASlot&&pw(a)),"Skipped"),this.isOwedASlot=!1;let c=L0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:S})=>S==="Roster"),w=l.class!==
"Message"&&l.class!=="Purge"&&!pw(a),y={stream:h,position:Ie(u,d),index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind==="Withheld")return{...y,entry:null,purge:Ie(u,0n)+a.purge};
let{content:k}=a.entry;if(k.kind==="Loss"){let S=u.copied!==null&&u.number>f.number;x(S&&k.first_lost===Ie(f,d),"Tenure")}return this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(y,{entry:a.entry,purge:a.kind==="Full"?null:Ie(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Ur&&e.version<=Xs,
"Malformed"),x(og(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!hi(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new cr(t.slots)],a=R0(this.chain.group,
e,t.opening);for(let l of ld(new cr(n),1/0)){x(l,"Malformed");let f=Le(Nu,l),u=Math.min(Number(f.positions.start-a.tree.size),A.slots+1),h=this.linkEach(a,[...ld(i,u)],A.slots-o.length);o.push(...h.commits),
a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),A.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(u=>this.single(e,u));hd(s,o);for(let u of[...s,...o])ud(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&fd(u,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,n,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of dw(this.chain,
e,t,n,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:Kt(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,b.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,
t=this.signed.flatMap(({entry:n,digest:s})=>sw(n,s,e));return x(await cc([...t,...this.proofs]),"Author"),h0}};function hd(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===
null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&ww(s,n),"Withheld")}}function mw(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&Zc(o.header.messages,n)!==t.messages};return r.filter(
e).at(-1)}function gw(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>vl(s,t));return n?{...t,entry:null,purge:n.position}:t})}function yn({entry:r},e){return r?.
content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.
content.kind)?e:null}function vl(r,e){return e.header.class==="Message"&&ww(r,e)}function ww(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;
switch(o.kind){case"Retract":return o.position===n&&b.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!==
"Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}var xn=class r{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>vr(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let n=s=>!s.isPlain&&wn(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>Wn(s)===Wn(e)||!e.isPlain&&n(s))}work(){return this.requester.fates.settle(),this.items().filter(ut).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:n}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):n.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new r(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=n=>e&&e.number<n.number&&n.addressed&&ol(n.addressed.entry.content);return this.items().filter(n=>ut(n)&&t(n))}queues(){let{fates:e}=this.requester;e.settle();let[t,n,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(ut))this.of!=="Erasures"&&!i.isPlain&&!wn(i)&&n.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var dd=1024,G1=168*3600,z1=E({erasedAt:C,position:I}),yw=M(ce(v,E({texts:M(ce(v,z1)),numbering:Vh,next:N(I)}))),kl=class{streams=new Map;add(e,t,n,s){let o=this.watch(e,t).texts;for(let[i,a]of n)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let n=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,n),n}erasureOf(e,{stream:t,position:n,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===n||o.content.kind!=="Message"&&(on(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:n,salt_hash:b.
salt(o.salt)}:{kind:"Purge",ranges:[{start:n,end:n+1n}]}}searchStart(e,t){let n=this.streams.get(e),s=[...n?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!n||s.length===0)return null;
let o=n.numbering.parting(t),i=[o===null?null:t.position(o),n.next].filter(a=>a!==null);return(i.length>0?i:s).reduce(qe)}noteSearch(e,t,n){Object.assign(this.streams.get(e)??{},{numbering:t,next:n})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:n,numbering:s,next:o}]of e){let i=Xh(s),a=this.watch(t,i);for(let[c,l]of n)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=rt(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let n=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=dd||n-a>G1)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function xw(r,e){return r.find(Et(e.entry))??r.push(_i(null,e))}var pd=r=>r.isPlain&&r.landings.length===0,bw=({addressed:r},{entry:e})=>r?.entry.signature===e.signature;function vw(r,e,t){let n=xw(r,
e);if(!pd(n)||n.unanswered!==null&&bw(n,e))return!1;let[s,o]=[e.entry.deadline,n.signings+1];return r.change(n,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Sl(r,e.entry),
!0}function Sl(r,e){let t=r.retractedBy(e);t&&r.change(t,fl(t))}function kw(r,e,t){let n=r.find(Et(e.entry));n&&pd(n)&&bw(n,e)&&al(t)&&r.change(n,{...As,status:{kind:"Refused",refusal:t},unanswered:null})}
function Pi(r,e,t){Sw(r,xw(r,e),t),Ol(r,e.stream,e.entry.content)}function Sw(r,e,t){let n=Bi(e.landings,t),s=pd(e)?t.position:qe(e.since,t.position);n!==e.landings&&r.change(e,{...ul(e,t),landings:n,
since:s,unanswered:null})}function Ew(r,e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=n.find(({state:c})=>c.head.stream===i)?.member;a&&Pi(r,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),r.trim()}}function Ow(r,e,t,{stream:n,position:s,header:o,entry:i}){let a=!i||i.author===e?r.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&Sw(r,
a,{position:s,time:o.time,stream:n,record:c.record}),a&&(!i||on(i))&&r.change(r.latest(a)??a,fl(a)),i&&Ol(r,n,i.content),i?.author===e&&Sl(r,i)}function Aw(r,e,t){return r.all().some(n=>n.stream===e.stream&&
El(It(n),t))?!1:(r.push({..._i(null,e),status:{kind:"Waiting"},since:t}),!0)}function El(r,e){return r?r.kind==="Purge"||r.kind==="Missing"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retrac\
t"?r.position===e:r.kind==="Expire"&&e<r.before:!1}function Ol(r,e,t){jr(t)==="Purge"&&Al(r,e,(n,{kind:s})=>El(t,n)&&(s==="Message"||fi(t,he(n))))}function Mw(r,e){Al(r,e,(t,{addressed:n})=>n!==null&&
aw(n.entry))}function Al(r,e,t){r.changeAll(n=>n.addressed!==null&&(n.kind==="Message"||n.addressed.entry.annex.covers.some(Boolean))&&n.landings.some(o=>o.stream===e&&t(o.position,n))&&fl(n))}var V1=16n,X1=8,Y1=2e3,Ml=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new xn(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review({streams:e,statement:t}){let{erased:n,chain:s,breaks:o}=this.parts.requester;if(n.trim(t.value.time),!(!s?.current.
loss&&o===0)){for(let{state:i,member:a}of e)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of e)await this.search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}}revive(e,t){
let{fates:n,record:s}=this.parts.requester,o=n.thwarted(e).filter(i=>t!=="Member"||It(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){
let{erased:n,breaks:s}=this.parts.requester,[o,i]=[n.searchStart(e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,W(),{ofMessages:!0}))this.noteCommits(
s,a);n.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{requester:n,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=n,l=f=>{Ow(i,c,e===n.breaks?n.chain:null,f);let[{stream:u,position:h,entry:d},
p]=[f,a.erasureOf(c,f)];return p?Aw(i,lo(s.key,o.group,u,p,Xr),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):yn(f,c)!==null&&this.revive(u,"Member")};return t.filter(
l).length>0}noteRetracted({stream:e,entry:{author:t,content:n}}){n.kind==="Retract"&&this.noteErased(e,[[b.author([t,n.salt_hash]),n.position]])}noteErased(e,t){let{erased:n,losses:s,time:o}=this.parts.
requester;n.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){for(let{stream:n,entry:{content:s}}of e.filter((o,i)=>typeof t[i]=="object")){if(s.kind!=="Purge")continue;let[o,i]=[J1(
s.ranges).values(),new AbortController],a=async()=>{for(let c of o)for(let{end:l,count:f}=c;f>0&&c.start<l;){let u={kind:"MessagesBefore",start:c.start,end:l,count:f},{page:h}=await this.parts.reader.
read(n,u,i.signal),d=h.filter(({header:p,position:m})=>p.class==="Message"&&El(s,m));this.noteErased(n,d.map(({header:p,position:m})=>[p.author,m])),[l,f]=[h[0]?.position??0n,f-h.length]}};await yr(Promise.
allSettled(Array.from({length:X1},a)),Y1,W()),i.abort()}}};function J1(r){let e=[];for(let{start:n,end:s}of r){let o=e.at(-1);o&&n-o.end<V1?o.end=s:e.push({start:n,end:s})}let t=dd;return e.reverse().
map(n=>{let s=Math.min(Number(n.end-n.start),t);return t-=s,{...n,count:s}})}var Z1=3;function Rl(r,e){return((Number.parseInt(r.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+r.slice(8,16)}var Tl=r=>Rl(r,1),Rw=r=>r.survivors({start:0n,end:Vn}).map(({start:e})=>Zt(e));function Ui(r,e){
return r.find(({stream:t})=>t===e)?.next??0n}function Tw(r,e){return[...Rw(e).map(t=>Rl(r,t+2)),wo(r),Tl(r)]}function Cl(r,e,t,n){let o=(e.base>0n?e.survivors({start:0n,end:t+1n}).slice(-Z1):[]).map(({
start:i,end:a})=>({stream:Rl(r,Zt(i)+2),next:a,time:n}));return[{stream:wo(r),next:t+1n,time:n},...o]}function Ll(r,e,t){let[n,s]=[Ui(r,wo(e)),Rw(t)];return s.includes(Zt(n))?n:s.map(o=>Ui(r,Rl(e,o+2))).
reduce(rt,0n)||n}function Cw(r,e,t,n){return{start:r.position(rt(r.index(e),t+1n)),end:r.position(n)}}function Lw(r){return rt(Ss(r.messages)-BigInt(r.class==="Message"),0n)}function Iw(r,e,{start:t,end:n},s){
return Math.max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}function _w(r,e,t){let{statement:n,verdict:s}=$n(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(nr),"Shape"),{statement:n,verdict:s}}function Bw(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,$n(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function Q1(r){if(!(r instanceof re&&pr(r.errors).some(e=>it(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function ht(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,Q1);if(f.kind===t)return f;if(o=f.kind==="Problem"?ho(f.value):new De("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await At(Math.min(f.value.retry_after_ms,Kn)+bs(l),c)}},a=await ft(c=>[i(c)],n,W());if(a)return a;throw o instanceof _e||o instanceof gr?o:new re([new tt(r.addresses.
join(),o)])}var e2=8;async function Il(r,e,t){for(let n=0n,s=1;;s++)try{return void await ht(r,e(n),"Done",t)}catch(o){if(!(o instanceof _e&&o.problem.kind==="Overtaken"&&s<e2))throw o;n=o.problem.place}}var md=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function Ut({user:r},e){return r.links.
to(e.server,[e])}function Is({directory:r}){if(!r.authority)throw new re([]);return r.authority}async function kr({directory:r}){return r.chain??r.locate()}async function zt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},_w,{signal:W()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Ir(r,Is(r))),{chain:a,homes:o}}async function Ir({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await ht(t,s,"Chain",r.timeLimitMs)).value,t.server)}function bn({
key:r},e){if(e.owner!==r.public)throw new $("NotAllowed");return e}function Dt(r,e){let{first:t,phrase:n}=r.key;if(bn(r,e).provisions.owner_key===t.public)return t;if(!n)throw new ke("NeedsPhrase");return n.
recovery()}function Nw({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function _l({key:r},e){if(!r.certificate)return null;if(!r.phrase)throw new ke("NeedsPhrase");return{
certificate:r.certificate,signature:r.phrase.recovery().sign(e)}}async function vn(r,e){let{key:t}=r.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new ke("Needs\
Phrase");let n=await _s(r,e,{kind:"OwnerKey",value:t.certificate.recovery});return n.current.record===e.current.record?n:e}function kn({group:r,last:e,records:t}){if(t.length>=A.records)throw new md;return{
version:Ln,group:r,previous:e}}async function _s(r,e,t,n){let s=Dt(r.user,e).signed(b.amendment,{...kn(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s},i=await Ir(r,Is(r),o);
return i.last!==e.last&&await Bs(r),i}async function Bs({directory:r},e=r.sourceLinks()){let t=n=>r.show(n);await Promise.all(e.filter(({server:n})=>n!==r.chain?.current.server).map(t))}var t2=2e3;async function Di(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Ir(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await _s(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new $("StaleChain")}async function Hw(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:W()}),e.member.role==="Owner"&&await Di(r))}async function Pw(r,e){r.user.key.certificate&&await ft(()=>[Hw(r,e).catch(
()=>{})],t2,W())}async function Uw(r,e,t){let{key:n,home:s,timeLimitMs:o}=r.user,i=await r.requester.presentKey({signal:W(),limitMs:o}).catch(f=>{if(!(f instanceof Lt&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new $("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&n.credential&&(s||n.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await Hw(r,f)}catch(f){let u=f instanceof Ht?f.cause:f;if(!(u instanceof Lt||u instanceof yt&&!n.isBound))
throw f}}var Dw=256,Fi=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function Fw(r){let{id:e,stream:t,authorHash:n,status:s}=r,[o,i]=[ut(r)||Ms(r)?It(r):null,["Lost","Unknown"].includes(s.kind)&&!Ms(r)],a={id:e,stream:t,authorHash:n,content:o,position:null,failure:null,
isNeedless:i};return r.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var jw=r=>[yt,$t,tr].some(e=>r instanceof e),Bl=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new xn(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,n){if(!ot(e,Dw))throw new RangeError(`an id has at most ${Dw} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!co(n))throw new RangeError("the content is beyond the protocol's limits");if(Qt(n)||er(n))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!ut(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=lo(o.key,i.group,t,n,Xr),f=Le(Rt,se(Rt,l));Sl(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:Hr(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,ue,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof Fi&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,n)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):n(new Fi(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&Fw(t)[0]}items(){return this.saved.all().flatMap(Fw)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,n]=[this.saved.get(e),this.get(e)];if(!t||!n||n.failure&&!n.content)throw new Fi(n);return n.failure&&this.saved.change(t,
{...n.failure==="Unknown"?Lr(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,cl),this.
hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:n}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&
ut(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||jw(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(
c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await yr(a,n.timeLimitMs,W()).finally(i))throw this.problem??new re([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,
this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.
work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let n=this.saved.all().filter(ut);this.problem=await this.round().then(()=>null,
o=>o),this.changed(),n.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await $c(++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();
try{this.scope.work()>0&&await e.round(this.scope)}catch(n){let s=new xn(this.parts.requester,"Passing");throw jw(n)&&s.queues().size>0&&await e.round(s),n}}changed(){this.isTelling||(this.isTelling=!0,
queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var r2={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},gd=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${r2[t]}`),this.position=e,this.reason=t}};async function wd(r,e,t,n){Al(e.record,t,u=>u===n);let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=e.
fates.moved(t,n,a);if(c!==void 0)return wd(r,e,t,c);let l=u=>new gd(n,u);if(n<o.floor){let[u]=await r.own(t,a.index(n));if(!u||a.position(u[0])!==n)throw l("BelowFloor");return{kind:"Retract",position:n,
salt_hash:u[1]}}if(s[0]?.position!==n)throw l(n>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||on(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:n,salt_hash:b.salt(f.salt)}}function Nl(r,e,t){let[{content:n,annex:s},o]=[e,gl(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[l,f]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&fi(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&fi(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return yd({...u,name:n.name},{kind:"History",value:n.history},t);case"BeginChannel":return yd(u,{kind:"History",value:n.value},t);case"Set":return yd(u,n.value,
t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let h=[...u.losses,n.first_lost];return x(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,lt),
seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}function yd(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":
return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"RetentionS":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(
r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(Gm(n),"Settings"),{...r,keys:n}}}}function qw(r,{recovery:e,number:t}){return{recovery:b.appointment([r,e]).slice(0,32),number:t}}function n2({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?qw(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function s2(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,qr(t)],l=(u,h)=>{let d=r.get(u);d&&r.set(u,{...d,...h(d)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,n2(t,n,s,e.full_since??n));let f=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:qw(i.user,i.certificate),...i.
certificate.number>0&&{demoted:n,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:n}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>Ur?n:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function Kw(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=Nl(n,o,i),s2(r,n,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?sh(o.content):[]));for(let[o,
i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function $w(r){let e=b.mapLeaf(Dr),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??ue;let i=a=>t(s.filter(
({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${b.mapPath(s)}`),leaf:e([s,ps(o)])}));return t(n,255n)}async function xd(r,e,t){let[n,s,o]=[await r.read(t,_t(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",W()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await r.read(t,_t(0));if(a.parting(
n.numbering)!==null)return xd(r,e,t);let[c,l]=[n.state.tip.tree.size,i.tip.tree.size];for await(let u of r.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new $("NoAc\
cess");if(Kw(s,n.state.settings,o),$w(s)!==i.tip.roots.roster)throw new re([new tt("the group's authority",new De("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,h])=>[u,Ao(h,a)]))}}async function Ww(r,e){let t=[];for(let n of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===n);t.push(...await o2(r,n,s).catch(()=>[]))}return t}async function o2({reader:r},e,t){let n=new Map(
t.map(i=>[Et(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=Vn;;){let{page:a}=await r.read(e,{kind:"Before",end:i,count:A.slots},W());for(let{header:c}of a)n.delete(c.author);if(!a[0]||
a[0].header.time<s-A.deadlineS)break;i=a[0].position}let{member:o}=await r.read(e,_t(0),W());return o.floor===0n||o.joined_at<s-Os?[...n.values()]:[]}var To=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ft(l,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
re?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var i2=16,ji={ms:1e3,leastBytes:65536,mostBytes:983040},Hl=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=ji.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,n){let s={enter:null};return this.calls.splice(n?this.calls.indexOf(n):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,n,s){return new Promise(
(o,i)=>{let a=se(Rt,e),c=ze(Pa(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:n,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=i2)return;let n=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==br(f.entry.entry)||a&&!h||([i,a]=[br(f.entry.entry),h],s.length===A.entries||o+f.bytes>n&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:n}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof re&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,n.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*ji.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,ji.leastBytes),ji.mostBytes)}catch(c){if(n.signal.aborted)
return;if(!(c instanceof $t||c instanceof yt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,n){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(n.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=ji.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var qi=5,Ul=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:n}=e.user;this.timing=new To(n),this.writes=new Hl({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>Ww(e,s),now:()=>e.requester.time.guess()},n)}write(e,t){Pl(t);let n=Le(Or,se(Or,t));if(n.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,n,o));if(!Qt(n))return this.writeSigned(this.signOwn(e,n));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,n,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
Pl(t);let n=Le(Or,se(Or,t));return this.writes.hold(s=>Z0(this.parts,e,n.ranges).then(()=>this.writePurge(e,n,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(n=>this.signOwn(e,n)))}writeTied(e,t,n,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,ig(c,t,n))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,n){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),n)}catch(o){if(!(o instanceof $&&o.refusal==="WrongTurn"&&s<qi))throw o}}async writePurge(e,t,n){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),n)}catch(i){if(!(i instanceof $&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,_t(0),W());
let a={...t,ranges:await dl(this.parts,e,t.ranges)};if(Ii(a,t)||(Ol(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),n)}}async writeSigned(e,t){let{requester:n}=this.
parts,s=[],o=({stream:c,entry:l},f)=>n.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=n.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[br(c.entry),n.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw wr(s[0],a);return a}signOwn(e,t){let n=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,n&&il(t))}async sign(e,t,n=!1){Pl(t),se(v,e);let{requester:s,reader:o}=this.parts;if(er(t)){let{state:c}=await o.read(
e,_t(0),W());return s.signEntry(e,t,null,pc(c.tip.tree.size))}let i=c=>Qt(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,W()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!Qt(t))return s.signEntry(e,t,n?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:ui)}async submit(e){if(e.length<1||e.length>A.entries)throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)Pl(t.entry.content),se(Rt,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let n=await e.catch(s=>{let o=[re,Wt,gr,$t,Lt,yt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?
new Ht(t,s):s});for(let s of n)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:he(s.position)});return n}async send(e,t,n){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.filter(
({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>ol(u.content))&&(await i.repeat(),s.fates.firstUndecided()))throw new tr;let c=a.filter(u=>vw(s.record,u,Hi(this.parts,u.stream)));for(let u of c)
i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.submit(e,{signal:t,limitMs:n},!0);return await i.notePurged(e,f),l&&await o.persistRecord().
catch(()=>{}),f}async endLateLeaves({group:e,invites:t}){let{requester:n,reader:s}=this.parts;for(let o of n.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===e||t.some(([d])=>d===i))||c===
null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(W()),h=u.value.time<=a.entry.deadline&&f.find(({state:d})=>d.head.stream===i);if(h&&i===e)await this.write(e,{kind:"\
SetHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof mr))throw d});else if(h){let[d]=await this.submit([a]);if(typeof d=="string"&&!al(d))throw wr(a,d)}n.record.change(o,Lr(o))}}};function Pl(r){
if(!co(r))throw new RangeError("the content is beyond the protocol's limits")}var Dl=class{addHint(e){if(!nr(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(W()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return xd(this,this.parts.reader,e)}async create(e){
let[{user:t},[n]]=[this.parts,(await kr(this.parts)).records],s=n?.kind==="Genesis"&&gc(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof $&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await Di(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let n=0;;n++){let{entry:s}=await this.sign(ue,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:an(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||n===qi)throw wr(o,i)}}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(`a link in\
vites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=zt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(n),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new wt]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new cn(u[0].reason):u[0].reason;
return Gw(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async link(e){return Gw(this.parts,await zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.
write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.
write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){
return this.writer.writeOnceKnown(e,wd(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){
return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Se\
t",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(
this.id,{kind:"SetProfile",value:e})}};function Gw({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??
[],n].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return Nc({group:o,tenure:i.number,hints:f.slice(0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var Fl={alone:1e4,relayed:6e5};function a2({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Fl;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function zw(r,e){let[t,n]=[a2(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Vw(r,e){let t=e-r*1e3;return Math.abs(t)<Fl.alone?Math.max(t,0):null}function Xw({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,l)=>b.vouchNode(c<l?[c,l]:[l,c]),a=n.reduce(i,b.vouchLeaf(t));return o.has(t)?[r,b.vouch({witness:r,time:e,root:a}),s]:null}var jl=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,n]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return n<6e4&&Math.abs(t-n)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Co()}};function Co(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var c2=1e3,Yw=["Soon","One","Now"],l2=1e4,Jw={least:30,most:3600},Zw=E({first:C,last:C});function Qw({first:r,last:e}){return Math.min(Math.max(e-r,Jw.least),Jw.most)}function f2(r,e){return{first:r?Math.
max(r.first,e-2*Qw(r)):e,last:e}}function u2(r){let e=Co()-r.last;return e>=0&&e<Qw(r)}var Ki=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},ql=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Yw):[]).map(({server:a})=>a).slice(0,Va);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Yw).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?Vw(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Xw(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await cc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await yr(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(c2,n/2),s);let[{silences:i},a]=[this.directory,Co()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,f2(i.get(c),a));this.answered=new Ki}heard(e,t){this.asked.
set(e,{at:new Ki(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(zw(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Ki,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=sr(l=>t.ask(e,{...l,isErrand:!1,isUrgent:!0}),l2,W(),e).
then(({outcome:l})=>{[o.isSilent,o.awaited]=[l==="Silent",null],o.failingSince=l==="Answered"?null:o.failingSince??o.at,l==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!(this.user.vouches&&e.server===t.usable?.provisions.standby)&&!n?.isSilent&&!(s&&u2(s))&&(o.awaited=a),this.asked.set(e,o)}};var $i=1024,h2={Message:256,Removal:1024,Other:256,Unlanded:256},d2=262144,ey=E({items:M(G0),madeWay:I}),Lo=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(Wn(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let n=this.all().filter(({isPlain:s})=>!s);if(n.filter(ut).length>=$i)throw new RangeError(`${$i} entries are waiting in the outbo\
x already`);if(n.filter(Ms).length>=$i)throw new RangeError(`${$i} items of the outbox have failed; retry or discard some`);this.push(_i(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(Wn(t),t),this.changed(),t}change(e,t){let n=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!n)return;let s={...e,...t},o=s.signings+Number(ut(e)&&Ms(s));this.byKey.set(Wn(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let n=e(t);n&&this.change(t,n)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[n,s]=[this.all(),new Map(e.map(i=>[Wn(i),i]))],o=rt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,z0(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=rt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[rt(this.madeWay,t),rt(this.end,o)],this.trim(),(n.length!==this.byKey.size||this.all().some((i,a)=>i!==n[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
n,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?ut(s)&&vr(s):ut(s)||Ms(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",ll(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>h2[o];(s.isPlain?c:t>$i)?(this.madeWay=rt(this.madeWay,s.number+1n),this.byKey.delete(n)):s.addressed&&(c||i>0&&a.bytes>d2)&&this.byKey.set(n,{...s,...As})}}};var p2=E({record:v,position:I,time:C,addressed:Rt,bytes:C}),ry=E({own:M(p2),outbox:M(E(ed))});function ty({record:r,position:e,time:t,addressed:n}){return{position:e,time:t,stream:n.stream,record:r}}function ny({
own:r,outbox:e}){let[t,n]=[new Lo,new Map(r.map(s=>[Et(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,n.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[ty(a)]:[];o.kind==="Sent"&&(l=Bi(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?Li(c.entry.content):"Messa\
ge";t.push({...s,...td,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of r)Pi(t,s.addressed,ty(s));return t.saved()}var sy=7,oy={group:v,chain:qt,hints:M(Te)},iy={...oy,heads:M(Ai),receipts:M(Ai),cursors:M(ce(v,Oi))},ay={...iy,isResumed:Se,left:M(ce(v,I))},cy={...ay,own:M(v),statements:M(ie(Yt)),unused:C,silences:M(
ce(B,Zw))},ly={...cy,left:M(ce(v,Oi)),losses:E0},fy={...ly,record:ey,markers:M(bi),trails:M(ce(v,rw))},uy=E({...fy,erased:yw}),m2=E({...fy,readers:M(ce(C,C))}),g2=E({...ly,lists:ry,markers:M(bi)}),w2=E(
cy),y2={numberings:[],aside:[]},x2=E(ay),b2=E(iy),v2=E({...oy,heads:M(In),cursors:M(ce(v,I))});function Wi({heads:r,receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>xr(a).map(({id:c})=>[`${a.
value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Kl(r){return vo.encode(se(ce(mt,uy),[sy,
{...r,unused:0}]))}function vd(r){try{let e=vo.decode(r.trim());if(e[0]===sy)return Le(uy,e.subarray(1));if(e[0]===6)return{...Le(m2,e.subarray(1)),erased:[]};if(e[0]===5){let{lists:t,...n}=Le(g2,e.subarray(
1));return{...n,record:ny(t),trails:[],erased:[]}}if(e[0]===4)return hy(Le(w2,e.subarray(1)));if(e[0]===3)return bd(Le(x2,e.subarray(1)));if(e[0]===2){let t=Le(b2,e.subarray(1));return bd({...t,isResumed:t.
cursors.length>0,left:[]})}if(e[0]===1){let t=Le(v2,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=dy(t.cursors);return bd({...t,heads:s,
receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it is from another version")}function bd(r){return hy({...r,own:r.receipts.map(({id:e})=>e),
statements:[],silences:[],unused:0})}function hy(r){return{...r,left:dy(r.left),losses:y2,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[]}}function dy(r){return r.map(([e,t])=>[e,Tr(t)])}var py=72,k2=A.deadlineS-60;function my({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}var kd=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function S2({requester:r},e,t){
let n=r.record.all().filter(i=>It(i)?.kind==="Leave"),s=({stream:i,position:a})=>n.some(c=>c.stream===i&&c.landings.some(l=>he(l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));return[...new Set(
e.filter(i=>!ne(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function gy(r,e,t,n){let{requester:s,reader:o,directory:i}=r,{value:a,hangUp:c}=await s.ask({kind:"Heads"},sl,{signal:W()});
c();let{heads:l,receipts:f}=Wi(o.saved()),u=f.toSorted((y,k)=>(k.statement?.value.time??0)-(y.statement?.value.time??0)),h=[...l,...u].filter(y=>y.tenure===t&&y.id!==ue),d=S2(r,h,a.answer.statement.value).
filter(y=>!n(y));if(d.length>0)throw new kd(d);let[p,m]=[[],new Set],g=A.mandateHeads*py;for(let{stream:y,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){if(k?.value.tenure!==t||m.
has(y))continue;let[S,{length:_}]=[E2(k.value,s.time.guess()),se(ie(Yt),k)];if(!(!S.includes(y)||_>g)){g-=_;for(let L of S)m.add(L);if(p.push(k)===A.mandateStatements)break}}let w=new Set(p.flatMap(xr).
map(({id:y})=>y));return{...e,statements:p,heads:h.filter(({id:y})=>!w.has(y)).slice(0,g/py)}}function E2(r,e){let{heads:t,request:n,tenure:s,time:o}=r,i=n?t.map(({stream:c})=>({stream:c,time:o})):[],
a=Ti(r).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+k2).map(({stream:c})=>c)}var $l=5e3,O2=1024;async function Gi(r,e,t){try{return await t()}catch(n){if(n instanceof re&&await Sd(r,e))return t();throw n}}async function Sd(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&Wl(r,t.number,e,W())}async function yy(r,e,t){let n=i=>r.requester.learnTime(i),s=async i=>{await Wl(r,e,t,i).catch(()=>!1)||await Ed(r,e,t,i)},o=i=>[n(i),s(i).then(()=>n(i))];await Gi(r,t,()=>ft(
o,1/0,W()))}async function Ed(r,e,t,n){do await At($l,n);while(!await Wl(r,e,t,n))}async function xy(r){let{chain:e,card:t}=r.directory,[n,s]=e?.tenures.slice(-2)??[];!n||!s||!t||s.copied!==null||n.server===
s.server||r.directory.isServedAfter(n.number)||await Wl(r,s.number,{...t.value.hint,web:t.value.web},W(),r.user.key.public)}async function Wl(r,e,t,n,s=null){let{user:o,directory:i}=r,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await wy(r,o.links.to(a,l),{tenure:e-1,parcel:h,member:s},n);return d?.kind===
"Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<O2;h++){let d=await wy(r,Ut(r,t),{tenure:e,parcel:u,member:s},n);if(d?.kind==="Chain")return i.learn(d.value,t.server).tenures[e]?.
server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function wy(r,e,t,n){let s=await kr(r),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?r.
user.key.first:Dt(r.user,s)).signed(b.delivery,o)};return(await ft(l=>[e.call(a,{signal:l}).catch(()=>null)],r.user.timeLimitMs+$l,n))?.first??null}function Ae(r,e){return r<<e|r>>>32-e}function Od(r,e,t,n,s){let o=dh(r,e,!1);if(e&&(Dn(o,t)||Dn(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Dn(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var by=4194304,Vt=1/4194304,A2=1/4294967296;function vy(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Vt),r[e+o]=i-t*by}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Vt),r[e]=s-t*by;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function M2(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,l=20*s,f=20*o,u=20*i;r[12]=e*e+t*u+n*f+s*l+o*c+i*a,r[13]=e*t+t*e+n*u+s*f+o*l+i*c,r[14]=e*n+t*t+n*e+s*u+o*f+i*l,r[15]=e*s+t*n+n*t+s*e+o*u+i*f,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,vy(r,12)}function Ad(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],l=r[6],f=r[7],u=r[8],h=r[9],d=r[10],p=r[11],m=r[12],g=r[13],w=r[14],y=r[15],k=r[16],S=r[17],_=20*f,L=20*u,R=20*h,K=20*
d,U=20*p,G=20*g,T=20*w,te=20*y,Q=20*k,D=20*S;for(let z=0;z<t;z+=8){let O=e[z],P=e[z+1],j=e[z+2],q=e[z+3],oe=e[z+4],fe=e[z+5],ae=e[z+6],Ee=e[z+7];n+=O&4194303,s+=(O>>>22|P<<10)&4194303,o+=(P>>>12|j<<20)&
4194303,i+=j>>>2&4194303,a+=(j>>>24|q<<8)&4194303,c+=q>>>14|262144;let Be=oe&4194303,st=(oe>>>22|fe<<10)&4194303,Ke=(fe>>>12|ae<<20)&4194303,Ze=ae>>>2&4194303,Ge=(ae>>>24|Ee<<8)&4194303,at=Ee>>>14|262144,
Nt=n*m+s*D+o*Q+i*te+a*T+c*G+Be*l+st*U+Ke*K+Ze*R+Ge*L+at*_,vt=n*g+s*m+o*D+i*Q+a*te+c*T+Be*f+st*l+Ke*U+Ze*K+Ge*R+at*L,Tn=n*w+s*g+o*m+i*D+a*Q+c*te+Be*u+st*f+Ke*l+Ze*U+Ge*K+at*R,ss=n*y+s*w+o*g+i*m+a*D+c*Q+
Be*h+st*u+Ke*f+Ze*l+Ge*U+at*K,Fs=n*k+s*y+o*w+i*g+a*m+c*D+Be*d+st*h+Ke*u+Ze*f+Ge*l+at*U,js=n*S+s*k+o*y+i*w+a*g+c*m+Be*p+st*d+Ke*h+Ze*u+Ge*f+at*l,qs=Nt*Vt|0,Ks=vt*Vt|0,$s=Tn*Vt|0,Ws=ss*Vt|0,nu=Fs*Vt|0,su=js*
Vt|0,ma=(Nt&4194303)+su*20,ga=(vt&4194303)+qs,wa=(Tn&4194303)+Ks,os=(ss&4194303)+$s,Me=(Fs&4194303)+Ws,Re=(js&4194303)+nu;n=(ma&4194303)+(Re>>>22)*20,s=(ga&4194303)+(ma>>>22),o=(wa&4194303)+(ga>>>22),
i=(os&4194303)+(wa>>>22),a=(Me&4194303)+(os>>>22),c=(Re&4194303)+(Me>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function Gl(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],l=r[9],f=r[10],u=r[11],h=20*
a,d=20*c,p=20*l,m=20*f,g=20*u,w=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),k=r[2]+((t>>>12|n<<20)&4194303),S=r[3]+(n>>>2&4194303),_=r[4]+((n>>>24|s<<8)&4194303),L=r[5]+(s>>>14|o),R=w*i+y*g+k*m+S*
p+_*d+L*h,K=w*a+y*i+k*g+S*m+_*p+L*d,U=w*c+y*a+k*i+S*g+_*m+L*p,G=w*l+y*c+k*a+S*i+_*g+L*m,T=w*f+y*l+k*c+S*a+_*i+L*g,te=w*u+y*f+k*l+S*c+_*a+L*i,Q=R*Vt|0,D=K*Vt|0,z=U*Vt|0,O=G*Vt|0,P=T*Vt|0,j=te*Vt|0,q=(R&
4194303)+j*20,oe=(K&4194303)+Q,fe=(U&4194303)+D,ae=(G&4194303)+z,Ee=(T&4194303)+O,Be=(te&4194303)+P;r[0]=(q&4194303)+(Be>>>22)*20,r[1]=(oe&4194303)+(q>>>22),r[2]=(fe&4194303)+(oe>>>22),r[3]=(ae&4194303)+
(fe>>>22),r[4]=(Ee&4194303)+(ae>>>22),r[5]=(Be&4194303)+(Ee>>>22)}function Md(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,
r[8]=(t>>>12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&M2(r)}function ky(r,e,t,n){vy(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],l=r[5],f=s+5,u=f>>>22;f&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,y=~w;s=s&y|f&w,o=o&y|h&w,i=i&y|d&w,a=a&y|p&w,c=c&
y|m&w,l=l&y|g&w;let k=0;for(let S=0;S<4;S++){k=(S===0?(s|o<<22)>>>0:S===1?(o>>>10|i<<12)>>>0:S===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[S]+Math.floor(k*A2);let L=k|0;t[n+S*4]=L,t[n+S*4+1]=L>>>
8,t[n+S*4+2]=L>>>16,t[n+S*4+3]=L>>>24}}function zi(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],l=r[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],y=s,k=t[0],S=t[1],_=t[2],L=i,R=a,K=c,U=l,G=f,T=u,te=h,Q=d,D=p,z=m,O=g,P=w,j=y,q=k,oe=S,
fe=_;for(let Ee=0;Ee<o;Ee+=2)L=L+G|0,j=Ae(j^L,16),D=D+j|0,G=Ae(G^D,12),L=L+G|0,j=Ae(j^L,8),D=D+j|0,G=Ae(G^D,7),R=R+T|0,q=Ae(q^R,16),z=z+q|0,T=Ae(T^z,12),R=R+T|0,q=Ae(q^R,8),z=z+q|0,T=Ae(T^z,7),K=K+te|
0,oe=Ae(oe^K,16),O=O+oe|0,te=Ae(te^O,12),K=K+te|0,oe=Ae(oe^K,8),O=O+oe|0,te=Ae(te^O,7),U=U+Q|0,fe=Ae(fe^U,16),P=P+fe|0,Q=Ae(Q^P,12),U=U+Q|0,fe=Ae(fe^U,8),P=P+fe|0,Q=Ae(Q^P,7),L=L+T|0,fe=Ae(fe^L,16),O=
O+fe|0,T=Ae(T^O,12),L=L+T|0,fe=Ae(fe^L,8),O=O+fe|0,T=Ae(T^O,7),R=R+te|0,j=Ae(j^R,16),P=P+j|0,te=Ae(te^P,12),R=R+te|0,j=Ae(j^R,8),P=P+j|0,te=Ae(te^P,7),K=K+Q|0,q=Ae(q^K,16),D=D+q|0,Q=Ae(Q^D,12),K=K+Q|0,
q=Ae(q^K,8),D=D+q|0,Q=Ae(Q^D,7),U=U+G|0,oe=Ae(oe^U,16),z=z+oe|0,G=Ae(G^z,12),U=U+G|0,oe=Ae(oe^U,8),z=z+oe|0,G=Ae(G^z,7);let ae=0;n[ae++]=i+L|0,n[ae++]=a+R|0,n[ae++]=c+K|0,n[ae++]=l+U|0,n[ae++]=f+G|0,n[ae++]=
u+T|0,n[ae++]=h+te|0,n[ae++]=d+Q|0,n[ae++]=p+D|0,n[ae++]=m+z|0,n[ae++]=g+O|0,n[ae++]=w+P|0,n[ae++]=y+j|0,n[ae++]=k+q|0,n[ae++]=S+oe|0,n[ae++]=_+fe|0}var Sn=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Ft=new Uint32Array(8),_r=new Uint32Array(3),Yn=new Uint32Array(4),R2=Yn.subarray(1),Jn=new Uint8Array(64),Je=new Uint32Array(Jn.buffer),
Ly=new Uint8Array(4096),Sy=new Int32Array(Ly.buffer),En=new Float64Array(18),Ns=new Uint32Array(4),Rd=new Uint8Array(16);function pt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var T2=4294967294*64;function Ey(r){if(r>T2)throw new Error("arx: counter overflow")}function Oy(r,e,t){r.length!==32&&Ot(r,32,"arx key");for(let n=0;n<
8;n++)Ft[n]=pt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Yn[n]=pt(e,n*4);zi(Sn,Ft,R2,Je,Yn[0]),Ft[0]=Je[0]-Sn[0]|0,Ft[1]=Je[1]-Sn[1]|0,Ft[2]=
Je[2]-Sn[2]|0,Ft[3]=Je[3]-Sn[3]|0,Ft[4]=Je[12]-Yn[0]|0,Ft[5]=Je[13]-Yn[1]|0,Ft[6]=Je[14]-Yn[2]|0,Ft[7]=Je[15]-Yn[3]|0,_r[0]=0,_r[1]=pt(e,16),_r[2]=pt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");_r[0]=pt(e,0),_r[1]=pt(e,4),_r[2]=pt(e,8)}}function Ay(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if($r&&((r.byteOffset|e.byteOffset)&3)===0){let i=pi(r),a=pi(e),c=n/4;for(let l=0;l<
c;l+=16,s++){zi(Sn,Ft,_r,Je,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Je[f]}}else for(let i=0;i<n;i+=64,s++){zi(Sn,Ft,_r,Je,s),$r||gi(Je);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Jn[a]}let o=t-n;if(o>0){zi(Sn,Ft,
_r,Je,s),$r||gi(Je);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Jn[i]}}function My(r){let e=r.length,t=0;if(e>=128&&$r){let o=e-e%32;if((r.byteOffset&3)===0)Ad(En,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Ly.set(r.subarray(t,t+i)),Ad(En,Sy,i>>>2),t+=i}Sy.fill(0)}}let n=e-e%16;for(;t<n;t+=16)Gl(En,pt(r,t),pt(r,t+4),pt(r,t+8),pt(r,t+12));let s=e-n;if(s>0){Je.fill(
0,0,4);for(let o=0;o<s;o++)Jn[o]=r[n+o];Gl(En,pt(Jn,0),pt(Jn,4),pt(Jn,8),pt(Jn,12))}}function Ry(r,e,t,n,s){let o=e?e.length:0,i=$r&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Ns[a]=pt(s,16+a*4)>>>
0;Md(En,pt(s,0),pt(s,4),pt(s,8),pt(s,12),i)}else zi(Sn,Ft,_r,Je,0),Ns[0]=Je[4],Ns[1]=Je[5],Ns[2]=Je[6],Ns[3]=Je[7],Md(En,Je[0]|0,Je[1]|0,Je[2]|0,Je[3]|0,i);o>0&&My(e),r.length>0&&My(r),Gl(En,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),ky(En,Ns,t,n)}function Ty(r){Ft.fill(0),_r.fill(0),Yn.fill(0),Je.fill(0),En.fill(0),Ns.fill(0),r&&Rd.fill(0)}function Cy(r){return r===
void 0?void 0:Ot(r,void 0,"AAD").subarray(0,r.length)}function C2(r){return(e,t,n,...s)=>(wi(s,!0),{encrypt(o,i){let a=Cy(n),c=o.length;Ey(c);let l=Od(c+16,i,e,t,a),f=l.subarray(0,c);try{Oy(e,t,r);let u=o;
return i&&Dn(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),Ay(u,f),Ry(f,a,l,c),l}finally{Ty(!1)}},decrypt(o,i){let a=Cy(n),c=o.length-16;Ey(c);let l=Od(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(Oy(e,t,r),Ry(f,a,Rd,0),!kc(u,Rd))throw new Error("invalid tag");let h=f;return i&&Dn(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),Ay(h,l),l}finally{Ty(!0)}}})}var Iy=Sc({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},C2(!1));var L2="00".repeat(64),I2=ce(v,M(Oe));function Vl(r){return{...r,entries:r.entries.slice(0,1)}}var zl=class{to;#e;#t;constructor(e,t=new wt){this.to=e,this.#e=t.public;try{let n=nn.utils.toMontgomerySecret(
Ce(t.exportSeed()));this.#t=ze(Dm.getSharedSecret(n,nn.utils.toMontgomery(Ce(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Vl(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:L2}}:c),s=se(I2,[b.submit({...e,entries:n}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Iy(Ce(o),new Uint8Array(12)).
encrypt(kt(se(C,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var Io=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function _y(r,e,{head:t,known:n,page:s}){let o=s&&_2(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[Mt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function _2(r,e,t){try{let{commits:n,lastRun:s}=new Xn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[l,f]=[c(s.tree),c(By(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof De)return null;throw n}}function By(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Ny({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[zr.EMPTY.fill(r.position,e),zr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(Mt(r).id).descendsFrom(
By(a,s),o)}function Xl({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Hy(r){let e=Le(_n,r),t=Gr.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[rl(t,e.first),rl(t,e.second)],
d=B2(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Ie(p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let n=rl(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Kt(t.group,o,i);x(i.author===t.tenures[s]?.key&&Tt(i.author,c,i.signature),"Signa\
ture");let l=xr(n).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Ie(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Td(r){return b.precedents(
r).slice(0,32)}function B2(r,e,t){if(t.kind==="OtherPast")return H2(r,e,t.past);if(t.kind!=="Rollback")return N2(r,e);let[{ask:n,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(r.signature)&&b.nonce(Td(s)).startsWith(n.nonce)&&o===b.ask(n)&&i===r.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return xr(r).find(f=>c&&l(f))}function N2(r,e){
let t=xr(e);return xr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function H2(r,e,t){let n=Mt(t.header),s=e.value.heads.some(o=>Vr(o,n))&&Ny(t);return xr(r).
find(o=>s&&Xl(t,o))}var P2=4096,Yl=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Py({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Uy(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Jl=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Yl(l?.retentionS,"Ent\
ry"),h=new Yl(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,Py(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(Uy(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(n.retention_s),h.claim(n.full_since!==null)),m.index===o&&o>0n&&!ne(t.stream)&&h.claim(s<o);let y=this.edges.get(m.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Uy(d,y?.next))}this.edges.
size>=P2&&this.edges.clear();let p=Py(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var Cd=A.slots,Ld=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Cd)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:l},f]=[t,qr(t)],u=xl(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},Yr=class{entries=new Io;rights=new Map;deposed=new Map;settings=new Jl;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new Ld;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&hi(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Cd)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!ne(s)&&!this.rights.has(s)&&
this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:wu});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.
owner:void 0,l=n.author===e.tenures[t.tenure]?.key;x(U2(i,n,c)||l&&D2(i,n),"Entry"),j2(i,n)}i.last=o,i.roles.size>Cd&&this.rights.delete(s)}}};function U2({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){
return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:iw(t,s,r.get(n)??"Member")?!1:wl(s)?r.get(n)==="Owner":!F2(s)||r.has(n)}function D2({roles:r,rules:e},{content:t}){if(t.kind!=="PassO\
wnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function F2(r){return r.kind==="Set"?r.value.kind!=="Key":r.kind==="Channel"?!0:["\
Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function j2(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,qr(e)];if(r.rules=gl(r.rules,e),o&&
t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),
s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=
s.value.value)}var q2=4096,Zl=class{receipts=new Yc;disputed=new Map;hindsight=new Yr;proof=null;rollback=null;heads=new Io;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of xr(t))this.note(e,o,s,t);for(let o of n)
this.note(e,bl(o),s,null);this.heads.trim(q2)}receive(e){let{tenure:t}=e.value;for(let n of Ti(e.value))this.receipts.receive(n,{...Mt(n),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{
stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:se(_n,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[n.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?_y(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&Xl(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=Dy({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},n,s,o){if(o.kind==="Snapshot")for(let i of new Set(n.flatMap(
({statement:a})=>a??[])))this.rollback??=Dy({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new Yr;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new Yr,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){
let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new Ve(p&&o?se(_n,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function Dy(r){let e=se(_n,r);try{return{evidence:e,
tenures:Hy(e).tenures}}catch(t){if(t instanceof De)return null;throw t}}function Fy(r){let e=r.filter(({statement:t})=>t).sort((t,n)=>Number(t.position-n.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var K2=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],Ql=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:n,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(n),c=a.base===Ie(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return q0(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(n=>this.ofLanding(n));return j0.findLast(n=>t.includes(n))}mayBeLost(e){let[t,{kind:n,status:s,judged:o}]=[this.of(e),e];return t?s.kind!==
"Discarded"&&(t==="Lost"||t==="Doubtful"):n==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return ut(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):vr(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:n,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||vr(e)||this.isJudged(e)),c=!e.isPlain&&(ut(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=n.at(-1)??{position:s??o,time:i-Os};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}thwarted(e){return this.record.all().filter(t=>{let n=t.status.kind==="Refused"?t.status.refusal:t.status.
kind;return t.stream===e&&K2.includes(n)&&vr(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||vr(e)||this.of(e)!=="Lost"?!1:["Refused","OverQ\
uota"].includes(e.status.kind)?!this.isJudged(e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:n})=>n.some(s=>s.stream===e&&s.position===t))}moved(e,t,n){if(!n.has(t))return this.at(
e,t)?.landings.find(s=>n.has(s.position))?.position}messagesIn(e,t,n){let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<n);return[
...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.changeAll(t=>{let n=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return n!==void 0&&!(t.status.kind==="Sent"&&t.status.position===
n.position)&&ul(t,n)});let e=this.lostCircles();this.record.changeAll(t=>{let n=e.get(t.stream);return!t.isPlain&&ut(t)&&!!n&&{...Lr(t),stream:n,since:0n}})}lostCircles(){let e=new Map;for(let t of this.
record.all().filter(n=>!n.isPlain&&wn(n))){let n=t.status.kind==="Sent"?t.stream:null;if(n||ut(t))for(let{stream:s}of t.landings)s!==n&&e.set(s,n)}return e}};var Id=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let n=e.flatMap(o=>o.held??[]),s=n.flatMap(({vault:o})=>o.gap??[]);this.notes=n.flatMap(({notes:o})=>o),
this.latest=n.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=n.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&Vi(t)&&this.residence?.home?.server!==e?this.residence:null}};
function Vi({link:r,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==r.server}function Sr({home:r,homeHint:e}){return e??(r&&{server:r.server,addresses:[]})}async function Br(r,e){let t=s=>W2(
r,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),n=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...r.formerHomes,...o].filter(f=>f.addresses.length===0||nr(f)).map(f=>({hint:f,link:r.links.to(f.server,[f])})),a=Sr(
r);r.home&&a&&i.unshift({link:r.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:n(u)===n(f)),l=[...new Map(i.filter(c).map(f=>[n(f),f])).values()];if(l.length===0||s.length===A.
vaultHomes)return new Id($2(s),l.length>0);s.push(...await Promise.all(l.slice(0,A.vaultHomes-s.length).map(t)))}}function $2(r){let e=new Map,t=({held:n,link:s})=>n?2:Math.min(s.addresses.length,1);for(let n of r){
let s=e.get(n.link.server);(!s||t(n)>t(s))&&e.set(n.link.server,n)}return[...e.values()]}async function W2({timeLimitMs:r},e,t){if(t.addresses.length===0)throw new ke("PartialList");let n=e.recovery(),
s=n.signed(b.recall,{home:t.server,recovery:n.public});try{let o=(await ht(t,{kind:"Recall",value:s},"Vault",r)).value,i=Gt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw it(o,"\
NotRegistered")?new ke("NoAccount"):o}}var jy=2;function _o(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var ef=class r{user;directory;router;sealer;ledger=new Zl;losses=new Jc;record=new Lo;erased=new kl;fates=new Ql(this.record,this);time=new jl;receipted=()=>{};constructor(e,t,n){
this.user=e,this.directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+Os}isStale({entry:e}){return e.deadline<this.time.guess()+Os/2}async ask(e,t,{secret:n,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.sign(o(),d,this.deadline(),void 0,n?.());return{request:m,async verify(g,w){if(B0(g,p,
w))throw s.joined?.(),new _e({kind:"Busy",retry_after_ms:0});if(w.kind!=="Verdicts"||w.value.value.verdicts[0]?.kind!=="Refused"){let S=await t(g,p,w);return{statement:S.statement,value:S}}let{statement:y,
verdict:k}=nl(g,p,w);if(x(k.kind==="Refused","Shape"),k.value==="WrongHome")throw new $(k.value);return{statement:y,refusal:Fr(k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.
chain?.current.record;if(h&&"value"in f)return{...l,value:{...l.value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!_o(f.refusal)||++c>jy))throw new $(f.refusal)}}async submit(e,t,n=!1){return(await this.
verdictsOn(e,t,n)).results}signEntry(e,t,n,s,o=0){let[{key:i},{group:a},c]=[this.user,this.directory,this.deadline()],l=({status:d,...p})=>p.stream===e&&p.lastDeadline===c&&d.kind==="Refused"&&d.refusal===
"WrongTurn",f=["Leave","Accept"].includes(t.kind)&&this.record.all().some(l),u=Math.max(c+Number(f),o+1),h={...Jo,turn:n,signer:i.signerOf(t,e===a)};return lo(i,a,e,t,u,h,s)}async turnFor(e,t){let{statement:n}=await this.
verdictsOn([this.signEntry(e,t,ui)],{signal:W()},!1),[s]=n.value.verdicts;return Fa(s)??(s?.kind==="Refused"?Fr(s.value):ui)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<
2?Vl(e):(this.sealer?.to!==t&&(this.sealer=new zl(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(
l),nonce:Jt(16),entries:e,home:f,proof:this.proofToBring(e),sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(l)?
this.seal(u):u},verify:(d,p)=>N0(d,h(p)?Vl(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of i.statement.value.verdicts.entries()){let u=e[l];
if(u?.entry.author!==this.userKey)continue;f.kind==="Refused"&&kw(this.record,u,Fr(f.value));let h=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!h)continue;let d={position:Ie(h,f.value.position),
time:f.value.time,stream:u.stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.tenure]??h]))Pi(this.record,u,{...d,record:p});this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){
for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&u.value.value.
verdicts.length>0;return{request:l,verify:(u,h)=>(f(h)?nl:sl)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Fr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{
later:_u(o,"WrongKey"),mayRead:!i};if(!_o(i)||t===jy)throw new $(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(
t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,channels:[]},e,0);return{request:n,verify:(s,o)=>nl(s,t,o)}}sign(e,t,n,s=this.
user.key.credential,o=Jt(16)){let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.proofToBring(e.joins)}:e,c=b.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.
public,via:t,expires:n,operation:a,certificate:s};return{ask:l,request:{kind:"Ask",ask:i.signed(b.ask,l),secret:o}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>ih(s.content)===
n?.server)?n:null}proofToBring(e){let[{key:t},{group:n}]=[this.user,this.directory],s=e.findLast(({stream:o,entry:i})=>o===n&&i.author===t.public&&sg(i.content));return s?t.homeProof(ih(s.entry.content)?
Sr(this.user):null,n):null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(
e,t,(c,l)=>this.attempt(n(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}
return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=Xc(d);p.kind==="Chain"&&o.learn(p.value,a?.current.
server);let m=p.kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==
a?.current.record)return null;if(!g||p.kind==="Chain")throw new Kr;return{answer:await t(g,p),chain:g,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&
a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:l}}};var G2={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Hs=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${G2[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Bd=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function rf(r,e,t,n=[]){let{chain:s,homes:o}=await Gi(r,e,()=>zt(r)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await Nd(r,s,e);else{let c=my(r.user,o),l=u=>s.current.server===e.server||n.includes(u),f=t==="MoveDespiteLoss"?c:await gy(r,c,s.current.number,l);a=await new tf(r,await vn(
r,s),e).carryOut(f)}r.directory.expect(0,[e]);try{return await yy(r,a.number,e),a}catch(c){throw i||c instanceof Ve?c:new cn(c)}finally{await z2(r,o)}}async function Nd(r,e,t){await new tf(r,e,t,ue).ask(
null,W())}var tf=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=Dt(e.user,t).signed(b.order,{...kn(
t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new $("StaleCha\
in");if(n.copied!==null)throw new $("StaleChain");return n}async ask(e,t,n=()=>{}){let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new $("Stal\
eChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,Bw,{signal:t,kind:"Direct",troubled:n});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new Hs(u.value);
return u.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,W());if(s.server===n.current.server)return this.outcomeOf(i,W());let a=await this.mandate(i,e);a||t.directory.
expect(0,[s]);try{return await ft(l=>[this.outcomeOf(i,l),Ed(t,o,s,l)],1/0,W())}catch(c){if(t.directory.tenure>=o||!_d(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Hs&&c.outcome.kind===
"Declined"){if(it(a,"Full"))throw new Hs({kind:"NoRoom"});if(!(a instanceof _e))throw new Hs({kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,
records:s.records,attempt:e,terms:t},a=Dt(n.user,s).signed(b.mandate,i);return ht(Ut(n,o),{kind:"Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ft(
n=>[this.keepAsking(e,n)],1/0,t)}catch(n){throw _d(n)||n instanceof Ve?n:new Bd(n)}}keepAsking(e,t){let n=null,s=()=>(n??=this.ask(null,t).finally(()=>{n=null}),n);return new Promise((o,i)=>{let a=()=>{
s().catch(l=>_d(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof re)return s();throw l})})().catch(i)})}};function _d(r){return r instanceof Hs||r instanceof $&&!_o(r.refusal)}
async function z2(r,e){let[{user:t,directory:n},s]=[r,await kr(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>Ut(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));
i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=Dt(t,s).signed(b.endorsement,{server:c,group:s.group,chain:n.known});return sr(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),$l,
W())});await Promise.all(a)}var V2=12e3;async function nf(r,e,t=X2(r,e)){e&&r.directory.expect(0,[e]);try{return await(e?Gi(r,e,()=>Yi(r)):Yi(r))}catch{let n=e?Ut(r,e):Is(r);return Xi(r,n,await Ir(r,n).catch(()=>kr(r)),t)}}function X2({
directory:r},e){let t=r.hints.find(n=>n.server===r.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function Xi(r,e,t,n,s=t){let{user:o,directory:i}=r,a=Y2(t,e.server,
s),c=Hd(r,t,a,n),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await ht(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await ht(e,c,"Chain",o.timeLimitMs+V2).catch(d=>{throw it(
d,"Stopped")?new Wt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return Xi(r,e,t,n,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new _e({kind:"NotAllowed"});return h.current.
copied!==null&&!t.has(h.current.record)?Yi(r):Xi(r,e,h,n)}function Hd({user:r},e,t,n){let s=Dt(r,e).signed(b.lossOrder,t),o=_l(r,b.lossOrder(t));return{kind:"Reopen",chain:{skipped:0,records:e.records,
card:null},order:s,cosignature:o,choice:n}}function Y2(r,e,t){let[n,s]=[r.partsFrom(t),ys(r,e)];if(n===null)return s;let o=se(M(gt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,
records:o,owner:r.owner,...r.provisions}}}async function Yi(r){return await r.requester.learnTime(W()),(await kr(r)).current}async function qy(r,e){let t=bn(r.user,(await zt(r)).chain);if(t.provisions.
has_standing_order===e)return;if((await _s(r,await vn(r,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new $("StaleChain")}var J2=3,sf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,n=await ht(e,{
kind:"Compare",group:t,chain:null},"Branches",Mi),s=Gr.verify(t,n.chain.records);for(let o of[s,...n.rivals.map(({records:i})=>Gr.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[n.chain,...n.rivals]){let i=o.card&&Dc(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,n=new Set(this.reached.map(s=>s.server));for(let s=0;s<
J2;s++){let o=[...this.servers.values()].map(c=>Ut(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!n.has(c)&&n.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Ky(r){let e=new sf(r);return await e.askAll(),e.chains.map((t,n,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Nh(t,o))}))}async function $y(r,e){
r.directory.expect(0,[e]);let[t,n]=[new sf(r),Ut(r,e)],s=await t.ask(n);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>r0(
i,a))?await Z2(r,n,i,o):Ci(r,{skipped:0,records:i.records,card:null},!1),await Bs(r,t.reached),Yi(r)}async function Z2(r,e,t,n){let[{user:s},{group:o}]=[r,kn(t)],i={...ys(t,e.server),settles:o0(t,n)},
{owner:a,owner_key:c}=Bh(i,t),l=n.find(w=>w.owner===a&&w.provisions.owner_key===c)??t,[f,u]=[Dt(s,l).signed(b.lossOrder,i),_l(s,b.lossOrder(i))],h={skipped:0,records:t.records,card:null},d={kind:"Kept",
rival_loss:Math.max(0,...n.map(w=>w.current.loss))},p={kind:"Reopen",chain:h,order:f,cosignature:u,choice:d},{value:m}=await ht(e,p,"Chain",s.timeLimitMs),g=Gr.verify(o,m.records);if(g.last===t.last)throw new _e(
{kind:"NotAllowed"});if(!pn(g.records).includes(b.lossOrder(i)))throw new $("StaleChain");Ci(r,m,!0)}var Q2=1e3;async function Gy(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await zt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(bn(t,s).provisions.standby===i&&a){e&&n.
expect(0,[e]);return}let c=await vn(r,s),l=await _s(r,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(n.card&&await Nd(r,c,n.card.value.hint),e))throw new _e({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new $("StaleChain");e&&n.expect(0,[e])}async function zy(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=bn(t,await kr(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await Ud(
r,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:n,chain:a}),l=Nw(t,b.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:Co()},u=await ht(
Ut(r,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function Vy(r){let e=await vn(r,bn(r.user,await Ir(r,Is(r)))),t={kind:"Standby",value:null},
n=Dt(r.user,e).signed(b.amendment,{...kn(e),change:t}),s=await Ir(r,Is(r),{kind:"DismissRiskingFork",value:n});if(s.last===e.last||s.provisions.standby)throw new $("StaleChain");await Bs(r)}async function Xy(r,e){
let t=bn(r.user,(await zt(r)).chain),{standby:n}=t.provisions,s=e?.server===n?e:await Ud(r,n),o=Hd(r,t,ys(t,s.server),{kind:"RescueAhead"});if((await Ir(r,Ut(r,s),o)).lastStrong!==t.lastStrong)throw new $(
"StaleChain")}async function Pd(r,e,t=!1){let n={kind:t?"RescueRiskingFork":"Rescue"},{user:s,directory:o}=r,i=e??await Ud(r,Wy(await kr(r)));o.expect(0,[i]);let[a,c]=[Ut(r,i),o.chain],l=c?.owner===s.
key.public&&Wy(c)===i.server,f=bn(s,l?c:await Ir(r,a));if(f.provisions.standby===i.server)return Xi(r,a,f,n);if(f.current.server===i.server)return nf(r,i,n);throw new $("NoSuchTarget")}function Wy({provisions:r,
current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}
async function Ud(r,e){if(!e)throw new $("NoSuchTarget");let t=f=>f.server===e,n=async()=>(await zt(r)).homes.find(t)??Promise.reject(new $("StaleChain")),{directory:s}=r,[o,...i]=s.savedHints.filter(
t);if(!o)return n();let a={kind:"Chain",group:s.group,...s.held},l=await ft(f=>{let u=async d=>await Ut(r,d).call(a,{signal:f})&&d,h=d=>At(Q2,f).then(async()=>u(d??await n()));return[Promise.any([u(o),
...[...i,null].map(h)]).catch(()=>null)]},Mi,W())??o;return s.expect(0,[l]),l}var of=class extends Dl{handOff(e,t=[]){return rf(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return rf(this.parts,e,"Move",t)}moveDespiteLoss(e){return rf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return Sd(this.parts,e)}async passOwnership(e,t){let n=async()=>{let o=e===this.id?await vn(this.parts,(await zt(this.parts)).chain):null,i=o&&Dt(this.parts.user,o).signed(b.ownerChange,{...kn(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,n());return e===this.id&&await zt(this.parts).catch(()=>null)&&await Bs(this.parts),s}protectOwnership(){return Di(this.
parts)}setStandby(e){return Gy(this.parts,e)}standby(e){return zy(this.parts,e)}rescue(e){return Pd(this.parts,e)}rescueRiskingFork(e){return Pd(this.parts,e,!0)}signRescueAhead(e){return Xy(this.parts,
e)}dismissStandbyRiskingFork(){return Vy(this.parts)}reopen(e){return nf(this.parts,e)}branches(){return Ky(this.parts)}settle(e){return $y(this.parts,e)}setStandingOrder(e){return qy(this.parts,e)}};var af="ff".repeat(32);function Ji(r){return BigInt(`0x${r}`)}function Yy(r){return r===af?null:(Ji(r)+1n).toString(16).padStart(64,"0")}function Zn(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[Ji(h),Ji(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=b.mapLeaf(r),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return ue;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=Ji(b.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,g),k=y&&u(w+1n,d,g);return y&&k&&b.mapBranch([y,k])}}}return u(0n,Ji(af),i)===t&&f===e.length?l:null}function Zy(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Cr(r,b.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=n,u=Mt(a);x(i.length===1&&
Vr(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let h={first:s.from,last:l},d=f.kind==="Roster"?Jy(Zn(Dr,f.value,c.roster,h,ps)):f.kind==="Bans"?Zn(I,
f.value,c.bans,h):f.kind==="Invites"?Zn(ka,f.value,c.invites,h):Jy(Zn(Ea,f.value,c.channels,h,Qm));return x(d&&(t!=="Channels"||d.every(([p])=>ne(p))),"Rows"),x(d.length>0||l===af,"Range"),{statement:o,
head:u,rows:d,next:Yy(l)}}function Jy(r){return r?.every(([,e])=>Un(e.naming))?r:null}function Qy(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,$n(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??n.after)&&ot(l,A.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function ex({version:r,annex:e},t){return r>=zo&&(e.turn??-1)>t}function tx(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(
s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&an(r.group,f)===c?{statement:n,seal:null,creation:f}:
(x(f.content.kind==="Seal"&&f.author===r.tenures[l]?.key,"Seal"),x(Tt(f.author,Kt(r.group,c,f),f.signature),"Seal"),{statement:n,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function rx({group:r,operation:e},t){let n=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return n.every(o=>o===r);let s=new Set(e.channels.map(([o])=>o));return n.every(o=>!ne(o)||s.has(o))}function nx(r,e,{
settings:t,below_floor:n}){let[{joined:s},{citation:o},i]=[r.member,e.roots,Gs(e.stream)];x(r.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),x(o>0n&&o<=r.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(n){let{commit:c,roots:l}=n,f=i==="SinceJoin"&&b.state(l)===c.header.state&&l.citation<=s;x(f&&el(Mt(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...r.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function Dd(r,e){let{members:t}=r.roots,n=r.tree.size-Mo(r.messages)-t;return{head:Ri(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Zi(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function Qi(r,e,t,n,s){let{operation:o}=e,i=Zi(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Cr(r,b.ask(e),n.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=a.value.verdicts.slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).
map(T=>[T.stream,T]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(T=>(x(T.kind==="Joined"||T.kind==="Refused","Shape"),T.kind==="Refused"?Fr(T.value):null));x(new Set(c.map(T=>T.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),p?x((c[0]?.stream??r.group)===r.group,"Shape"):x(i&&c.length===(ne(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),x(rx(e,c),"Shape");let w=new Xn(r),y=0,
k,S=(T,te,Q)=>{let{tip:D,commits:z}=nS(r,w,T,te,Q);x(dc(T.settings)===D.roots.settings&&Un(...T.settings.namings),"Settings");let O=new Pn(T.settings.losses,Ie(r.current,0n));x(O.fits(D.tree.size),"Se\
ttings");let P=ne(D.stream)?k:void 0,j=P?nx(P,D,T):sS(e.user,D,T);return k??={tip:D,member:j},{tip:D,commits:z,numbering:O,member:j,admission:(P?.member??j).joined}},_=p?n.streams:n.streams.slice(0,1);
!p&&n.streams[1]&&S(n.streams[1],c[1],!1);let L=_.map((T,te)=>{let Q=c[te],D=Q&&m.get(Q.stream),z=D!==void 0&&Y0(D.window),{tip:O,commits:P,numbering:j,member:q,admission:oe}=S(T,Q,z),ae=o.kind==="Mem\
bers"&&!ne(O.stream)?o.users.map(vt=>b.mapPath(vt)):null,Ee=ae?Zn(Dr,T.membership,O.roots.roster,ae,ps):[];x(Ee?.every(([,vt])=>Un(vt.naming)),"Rows");let Be=d.get(O.stream);x(Be===void 0||q.floor<=Be&&
Be<q.joined,"Membership");let st=p&&(O.stream===r.group||(D?.known??null)!==null),Ke=(T.settings.seal??q.floor)<q.floor,Ze=st&&!Ke?iS(r,w,O,T):null;aS(O,q,T,t.get(O.stream));let Ge=P??(T.page?w.span(O,
T.page.span,T.page.skips,z):[]),at=[...Ge],Nt=T.page?w.justify(O,T.settings,T.page,Ge):[];new Yr().checkPage(r,{state:{tip:O,settings:T.settings},storedMember:q,page:Ge});for(let vt of Ge)oS(r,vt,e.user,
q,T.settings),x(vt.position===j.position(vt.index),"Seal");return(T.page||y<A.pagesWeight)&&cS(Ge,D?.window??_t(0),q.floor,O.tree.size),w.warrant(O.stream,q,[...Ge,...Nt],T.warrants),T.page&&(y+=rS(T.
page)),{tip:O,settings:T.settings,member:q,rows:Ee??[],numbering:j,seal:Ze,page:Ge,sent:at,admission:oe}});x(eS(n.streams.map((T,te)=>L[te]?.sent??[]))===f,"Pages");let R=L[0]?.page.at(-1);R&&s?.(R.position+
1n);let K=await w.finish(),U=L.map(({tip:T,settings:te,member:Q,rows:D,numbering:z,seal:O,page:P,admission:j})=>({state:Dd(T,te),member:Ao(Q,z),storedMember:Q,rows:D.map(([q,oe])=>[q,Ao(oe,z)]),numbering:z,
firstJoined:z.position(d.get(T.stream)??(ne(T.stream)?T.tree.size:Q.joined)),admission:j,seal:O&&K(O),page:P.map(q=>K(tS(q,z)))})),G=U.length===cs;return{statement:a,refusals:g,streams:U,mayOmitCircles:G,
disputed:[]}}function sx(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function eS(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===
null?[]:[[BigInt(i),he(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.
some(Boolean)?b.pages(e):null}function tS(r,e){return r.purge===null?r:{...r,purge:e.position(he(r.purge))}}function rS({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,
e.length)}function nS(r,e,t,n,s){let o=a=>{x(a&&Vr(Mt(a),n),"Head"),x(Es(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;return o(a),{tip:Jh(r.group,a,zr.EMPTY.fill(a.
position,c),l)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function sS(r,{roots:e,tree:t},{settings:n,membership:s}){let o=b.mapPath(
r),i=Zn(Dr,s,e.roster,{first:o,last:o},ps)?.[0]?.[1];x(i&&Un(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function oS(r,e,t,n,{
seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.number];if(!ne(i.stream)){if(o===n.joined)x(i.time===n.joined_at&&yn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.
value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}}let l=e.position>=Ie(r.current,0n),[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===Es(i)>=c,"Sea\
l")}function iS(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(
a.class==="Seal"&&Es(a)===o&&a.position===s.seal,"Seal"),i}function aS(r,e,{known:t},n){n&&(x(n.position<r.tree.size,"Rollback"),!(n.position<e.floor||Vr(Ri(r),n))&&x(t&&el(n,t,r),"Fork"))}function cS(r,e,t,n){
let{start:s,end:o}=Ts(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(Ni(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(Rs(e)?i===s:a===
o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function Fd(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(r.page),s],l=a&&yn(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:y}=await Qi(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(y[0]?.page??[]):void 0,S=k&&yn(k,m.user);return x(S!==null,"Membership"),{statement:w,admitter:S}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:n});if(d(),!h.answer.admitter)throw new $("NoAccess");return h.answer.admitter}var lS=1e3;async function*ox(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(n.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
lS)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},y=r(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return y.catch(()=>{}),{start:f,take(){return p(),y.then(k=>({view:k,ahead:d}))}}};n.addEventListener("abort",c);try{for(let f=e,u;f<i;){n.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=qe(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{n.removeEventListener(
"abort",c),c()}}function jd(r){return r instanceof De&&["Rollback","Fork"].includes(r.failure)}function ix(r,e){return r instanceof re&&pr(r.errors).some(t=>t instanceof De&&t.failure===e)}function qd(r){return r instanceof
Ve||r instanceof re&&pr(r.errors).some(jd)}var ea=class extends Error{};async function ax(r,{readAt:e,sealOf:t}){let{state:n,storedMember:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({
id:h})=>h===r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Es(d.header)>r.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(r);if(d&&ex(d,r.tenure))return{stream:r.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new ea;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==r.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(r.position>a)return f;let u=await i(r.position);
return u&&u.id!==r.id?f:null}function cx({value:r,signature:e}){let t=ju(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??ue),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var fS=3,uS=2*cs;function lx(r){let e=r.hidden().map(t=>t.filter(({isOwn:n})=>!n));hS(r,e.filter(t=>t.length>0))}function fx(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Ct(o,b.statement,s)?cx(s):null)}n.statement=t.get(s)?.(n)??s}}}function hS(r,e){let t=e.reduce((s,o)=>s+o.length,
0),n=fS*Math.max(e.length,uS);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=n||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=r.floor(i.stream);dS(r,
o),r.add({stream:i.stream,position:i.position,id:ue,tenure:a}),r.setFloor(i.stream,c),t-=o.length-1}}function dS(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var pS=1e3,Kd=_t(0),ux={joins:[],tail:null,expected:[],windowOf:()=>Kd},cf=class r{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new Ro){this.requester=e,this.cursors=t,this.checks=new To(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=Wi(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[Wi(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===gn){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...this.channels].sort().map(l=>[l,s??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].filter(l=>!ne(l)),c=()=>[
...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:n,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){let{disputed:n}=this.requester.
ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].filter(c=>!s.has(c));if(a.length===0||!qd(i)||this.rewinds>o)throw i;for(let c of a)
s.add(c)}}async confirmed(e,t,n=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof re?new cn(u):u}),{answer:a,breaks:c}=i.value,[l]=a.streams,f=e.joins.
some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;try{this.has(h)||await this.
admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Rs(d)||ne(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!ta(d)||n.includes(h)&&c===this.requester.
breaks)throw d;return this.confirmed(e,t,[...n,h])}}return i}async admit(e,t,n,s){let{head:o}=e.state,i=await Fd(e,t,this.requester,s);if(t!==this.requester.breaks)throw new $("NoAccess");i!==this.requester.
userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(ux,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){
let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,rd(t,f=>c.index(f)),n,{isGap:s,...o});if(i.every(f=>l.
numbering.index(f)===c.index(f)))return l}throw new re([new tt("the group's authority",new De("Settings"))])}async readIndexes(e,t,n,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{
return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){if(!ta(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},
{floor:a,joined:c}]=[e.state.head,e.storedMember];if(ne(o)){a>Ts(n,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}n.kind==="MessagesBefore"&&e.page.length>0||a<=Ts(n,0n,i+1n).start||this.admitted.
get(o)===c||(await Fd(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},n,s){if(this.ownJoin===t)return;if((await this.readPage(e.tip.
group,{kind:"From",start:t,count:1},s)).admission!==t||n!==this.requester.breaks)throw new $("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.
floor(e);return s.within(e,i,gn).length<v0?null:s.oldestWindow(e,i,gn)};try{return await this.readReceipts(e,gn,o,t,n)}catch(i){if(!ta(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.
snapshotOf(ux,{signal:t})).hangUp(),await this.readReceipts(e,gn,o,t,n),!0}}checkReceipts({state:{head:e},storedMember:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){
let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,qe(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async l=>{let{floor:f}=(await this.readPage(e,c,l)).storedMember;
if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new $("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,
this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.snapshot(l,{...s,signal:n,heard:c});return u(),o===this.
pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),f.answer.streams[0]}catch(l){let f=Math.floor(a/A.bodyBytes);if(!(l instanceof re)||f===0||o<=
1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){return ox((c,l,f)=>this.read(e,c,l,o,f),
[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){let s=new Map;for(let o=0;o<t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,Kd),users:i}),{value:c,
hangUp:l}=await this.snapshot(a,{signal:n});l();let f=c.answer.streams[0];await this.checkReceipts(f,n);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,n){let s=ue;for(;s!==null;){let o={kind:"\
List",stream:e,map:t,from:s,rows:pS},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let w=Zy(p,m,t,g);return a===this.requester.breaks&&
hx(c,[w.head]),w},{value:f,hangUp:u}=await this.requester.ask(o,l,{signal:n}).catch(p=>this.yieldToSeals(p,n,e));u(),this.checkUndisputed(e);let h={...f.answer.head,tenure:f.chain.current.number,statement:f.
answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n);let d=this.requester.losses.numbering(e);d.base!==Ie(f.chain.
current,0n)&&({numbering:d}=await this.read(e,Kd,n)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:d},s=f.answer.next)}}async*offers(e){let t=ue;for(;t!==null;){let{value:n,hangUp:s}=await this.
requester.ask({kind:"Offers",after:t},Qy,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{
chain:s,ledger:o}=this.requester;if(!s||!qd(e))throw e;n&&this.checkUndisputed(n),ix(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&
!o.disputed.has(h),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof Ve?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={
kind:"Seal",stream:h,tenure:d,shown:p??null},{value:g,hangUp:w}=await this.requester.ask(m,tx,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(
h,{kind:"From",start:m,count:1},t),sealOf:f},p=0n;try{for(let m of c.filter(g=>g.stream===h)){p=m.position;let g=await ax(m,d);if(!g)continue;let w=c.map(y=>y.tenure===m.tenure?o.beyondSeal(s,y,g):null);
l.push(new Ve(w.find(Boolean)??null)),this.giveUp(m,qe(m.position,g.position),i.heads.get(h));break}}catch(m){if(ta(m))continue;if(m instanceof ea){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===
0)throw m;break}}throw n&&l.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new Ve(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??
e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Ve(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,n=sx(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??
-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,gn);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Qi(o,i,new Map,
a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};
try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!ta(l))return}}}giveUp({stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(
e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.
receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,n])l.clear();this.ownJoin=null;let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.
loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ie(i,0n))}snapshot(e,t){let n=e(),s=Zi(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:R})=>!o.disputed.has(R),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,
R])=>a(R))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,
m=()=>{let R=Fy([...f.values(),...u].filter(({stream:T})=>T===(Zi(l)?.stream??T))),K=[...new Set(R.flatMap(({statement:T})=>T?.signature??[]))],U={salt:Jt(16),signatures:K},G=Td(U);return p.set(b.nonce(
G).slice(0,32),{named:R,precedents:U}),G},g=new WeakMap,w=async(R,K,U)=>{try{let G=await Qi(R,K,f,U,t);return hx(u,G.statement.value.heads),g.set(G,U),G}catch(G){if(!jd(G))throw G;o.keepProof(R,f,U);let T=p.
get(K.nonce);throw T&&o.keepRollback(R,T.named,{ask:K,precedents:T.precedents},U),G}},y=await this.requester.ask(d,w,{...s,secret:m}).finally(()=>n),{chain:k}=y.value;if(k.current.record!==this.requester.
chain?.current.record)return y.hangUp(),this.continuation(e,s);let S=l.kind==="Open"?this.withoutDisputed(y.value.answer):y.value.answer,{statement:_}=S;try{let R=Zi(l);R&&this.checkUndisputed(R.stream);
let K=S.streams.flatMap(({page:U})=>U);o.record(k,_,K);for(let U of S.streams)o.hindsight.checkPage(k,U)}catch(R){throw y.hangUp(),R instanceof De?new re([new tt("the group's authority",R)]):(o.keepProof(
k,f,g.get(y.value.answer)),R)}let L=l.kind!=="Open"||this.hasRoomFor(_.value.heads);for(let{state:R,storedMember:K,page:U,numbering:G}of S.streams){let{survivors:T,rewind:te}=this.requester.losses.follow(
k,R.head.stream,G);for(let z of T)i.add(z);te!==null&&this.cursors.renumber(R.head.stream,te);let Q=R.head.stream!==k.group&&!ne(R.head.stream);if(!L&&Q&&!this.has(R.head.stream))continue;let D=f.get(
R.head.stream);this.hide(R.head.stream,K.floor),i.trees.set(R.head.stream,R.tip.tree),this.hold({...R.head,tenure:k.current.number,statement:_},D&&D.position>=K.floor?D:void 0,U)}if(l.kind==="Open"){let R=new Set(
S.streams.map(({state:U})=>U.head.stream)),K=U=>R.has(U)||ne(U)&&R.size>0;for(let{stream:U}of[...f.values(),...u])K(U)||this.hide(U,gn)}return lx(i),fx(i,k),{...y,value:{answer:S,chain:k,breaks:h}}}hasRoomFor(e){
let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=cs}};function ta(r){return r instanceof $&&r.refusal==="NoAccess"}function hx(r,e){
let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,position:s}of r)x(s<=(t.get(n)??s),"Rollback")}var lf=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,cl),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:n}=this.parts.requester,s=n.find(Et(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:n,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[n,this.listed(e)];if(!l)return null;c.change(l,n.fates.judging("Waiting"));let f=await i.
rounds(new xn(n,l)).catch(d=>{throw d instanceof tr&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw wr(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new yt(u.status.quota);let h=(await s.probe(W())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new Ht([u.addressed??e.addressed],new $("DeadlinePassed")):h.includes(o.
group)?new $("NoAccess"):new mr}};var mS=r=>["Lied","Declined"].includes(`${yc(r)}`),ff=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.
router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:n,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?n.show(s):xy(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){
await At(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await sr(s,Rr(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,
errors:o}=await sr(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=At(A.firstStatusMs+
e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(n.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await sr(
a=>this.time(e,{...a,isInterim:s},t),t,W());n.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new tt(`${l.addresses}`,"no answer")]);let{outcome:h,errors:d}=l?await sr(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&h==="Answered"&&n.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===n.authority?.server&&n.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!n.authority&&n.failHopeless(m=>s.usable?mS(m):!!ch(this.sourceErrors)),n.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await sr(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Rr(0),W()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var uf=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new So)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new tt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e==="Dire\
ct"&&this.tell(e,"Overloaded"),silent:()=>{i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof re))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.
corroboration.takeStaples(t,e,c,f.staples),f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),f.kind===
"Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(u);try{let h=await a.accept(f);if(n.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){n.aborted||this.fail(e,[new tt(u,h)])}}discard(e,t,{
address:n,first:s}){this.drop(e),this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new tt(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,
a=e==="Direct"&&this.calls.Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,
isViaHome:e==="Home",hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(l(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(
({hangUp:p})=>p(),()=>{}))).catch(d=>{if(d instanceof So)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,
[new tt(s,c)]),this.hangUp()}})}heed(e,t,n){let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.kind==="\
Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new tt(n,"it cannot reach the group's authority")]);let i=s.directory.
usable&&!s.authority;["CutOff","Congested"].includes(t.value.kind)&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}isExcusedBy(e){let[{directory:t,guessTime:n},{purpose:s}]=[this.
router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&_0(t.chain,e,n())}fail(e,t,n=yc(t)){this.calls[e]?.abort(t[0]),this.errors[e]=t,this.router.errands.help(e,n),this.
tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",
request:this.request,way:e,news:t})}};var gS=1.5,hf=class{user;directory;askTime;guessTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n,s){this.user=e,this.directory=t,this.askTime=n,this.guessTime=s,this.id=e.dispatcher.
add(this),this.errands=new ff(this),this.corroboration=new ql(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[
...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??
null)}exchange(e,t,n){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?gS:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.
hold(this);this.exchanges.set(f,new uf(this,f,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){
this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){
let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(
t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.
key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.
server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,
i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>it(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.
current.server;return ms(i,t.length>0?t:a?e:[])}};async function dx(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=tl(r,n.statement);x(o===null,"OtherRequest");let l=new Xn(
r),f=[],{tip:u,settings:h}=a,d=u.tenure;for(let g of n.steps){if(g.kind==="Slots"){let w=l.link(u,g.value,A.slots-f.length);for(let y of w.commits)fd(y,h),ud(y,h),y.entry&&(h=Nl(h,y.entry,y.index)),d=
y.header.tenure,f.push(y);u=w.tip}else u=l.skip(u,g.value,e);x(dc(h)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&Vr(Ri(u),s[0]),"Head"),x(i>=d,"Tenure"),hd(f),x(Un(...h.
namings),"Settings"),new Yr().check(r,f),l.warrant(u.stream,null,f,n.warrants);let p=await l.finish(),m=gw(f).filter(({header:g})=>e!=="Heads"||g.class!=="Message");return{statement:c,commits:m.map(p),
state:Dd(u,h)}}var df=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let n=e.saved();for(let[s,{messages:o}]of[...n.cursors,...n.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(n=>n>he(n))||[...t.trails.values()].some(n=>n.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new Cs(t).settleUnseen(id(e)))}settle({
streams:e},t,n){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,n));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(id(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:n,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=rt(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=qe(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(n.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?Tr(s):p[1];this.group.rewind(a,qe(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*px(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function ra(r){return JSON.stringify(r,function(e,t){let n=this[e];return typeof n=="bigint"?{$u64:String(n)}:n instanceof Uint8Array?{$bytes:_h.encode(n)}:n instanceof Map?{$map:[...n]}:t})}function $d(r){
return JSON.parse(r,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?_h.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var wS=3e4,pf=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,n){this.reader=e,this.signal=t,this.wake=n,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),wS));let n=t&&ra(t);!this.isAnnounced&&(n===null||n===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[n,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var yS=800,mx=r=>r.filter(({header:e})=>e.class==="Message"),gx=r=>mx(r).filter(({entry:e})=>e);function wx(r,e){let t=mx(e);return t.length<r.count||2*gx(e).length>=r.count?J0(r,e.filter(({header:n})=>n.
class!=="Purge").length,t.length):e.find(({position:n})=>n===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,yS-t.length),0)}function yx(r,e){let t=gx(e).at(-r.count);return t?
e.slice(e.indexOf(t)):e}var mf=1e4,xS=2e3,gf=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+mf*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+Fl.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof Ve)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Ve)throw s.error;if(!(s.error instanceof re))return null;this.isAnswered=!1;continue}if(bS(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:mf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new uo;let n=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.due&&(n-(this.underWay[0]?.began??n)>mf&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(ne))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:xS}:null,null],o)}isMet({heads:e,
tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e,t){
let{reader:n,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+A.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...n.heads.values(),...s.ledger.receipts.all()],f=[...n.heads.values()].
filter(({stream:d})=>!ne(d)||t.includes(d)),h=await s.ask(Zh(f,t),(d,p,m)=>H0(d,p,f,m),{signal:i,purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);
let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:w})=>!s.ledger.disputed.has(w));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof Ve)&&
this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.
now()+Math.max(mf,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function bS({heads:r},e){let t=new Map(r.
map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==n.id})}function xx({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:he(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Wh(Gh(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?Tr(t):Gh(
s,r)}:o?{kind:"Entered",cursor:Tr(qe(i,e))}:{kind:"First",cursor:Tr(i)}}var vS=new TextDecoder("utf-8",{ignoreBOM:!0});function wf({header:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r.author,stream:e,
position:t,author:n.author,text:vS.decode(n.content.body)}}async function*bx(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>wf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var Wd={least:16,most:200,together:256},kS=4096,yf=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new df(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?_t:X0)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new gf(e,()=>this.wake()),e.spotChecks=this.spotChecks,
this.offers=new pf(n,this.closed.signal,()=>this.wake()),e.renew=()=>this.round.abort(),n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("a\
bort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.
hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Rs(u)&&i>kS?{...u,count:0}:u,
f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof re)||i<A.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.
value.answer),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of Ni(this.screen)?f.value.answer.streams:[]){let{stream:h}=u.state.
head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.member.floor];for(let{page:s}=e;;){let o=wx(this.screen,s),i=s[0]?.
position??Bo(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof $)||vx(l))throw l});if(c?.
page.at(-1)?.index!==he(i)-1n)return s;s=yx(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).
cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>bx(s,this.cursors,this.parts.keeper),spotCheck:()=>this.
spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);
if(!t)return this.screen;let n=Math.floor(Wd.together/this.cursors.count),s=Math.min(Math.max(n,Wd.least),Wd.most),o={start:he(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messag\
es"?{kind:"MessagesFrom",...o,end:Vn}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.
breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n,s){let o=n!==this.breaks,i=o?this.parts.requester.fates.lost():[],
a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=n>0||t.current.loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.
persist(),[this.breaks,this.cursors.loss]=[n,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",...l};c&&this.cursors.confirmLosses();for(let l of a)yield{
kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let n=typeof t=="function"?t():t;"commits"in n&&this.cursors.noteDelivery(
n.stream,n.commits),"notices"in n&&this.cursors.noteDelivery(n.stream,n.notices),yield n,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,t||n!==e);if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(vx(i))throw i;n?.end(
i),yield{kind:"Reconnecting",cause:i},n||await At(bs(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let[{cursors:o},i]=[this,y0(this.mode,s)];this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n,s),this.
followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=e.streams.map(u=>({view:u,...this.
start(u)})),c=new Set([...this.followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??Tr(0n);if(m.commits<p)for(let g of o.
trailsOf(d,h.commits))g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):n===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(
u),{kind:"StreamRemoved",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=a.filter(({kind:u})=>this.isNewestFirst&&u!=="First");yield*px(
f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},m]=[u,this.screens.get(u.state.head.stream)],g=this.nextOf(h);if(this.mode==="Heads"&&!(m?.[0]&&
m[0].position<=g))continue;let w=i==="Full"?void 0:mw(m??[]),y=w&&(c.has(w.stream)||w.position>u.firstJoined);for await(let k of this.backlog(u,y?[]:m??u.page,g)){let[S,_]=[k.slice(0,w?k.indexOf(w)+1:
0),g];if(w&&S.length>0&&(yield()=>this.deliver("Full",S,d,_,w),[k,g]=[k.slice(S.length),p.renumbered(w.position+1n)],k.length===0))continue;let[L,R]=[g,k.at(-1)];if(!R||this.wouldSkip(R.stream,L))return!1;
yield()=>this.deliver(i,k,d,L,R),g=p.renumbered(R.position+1n)}if(g<Bo(u))return!1}return a.some(({view:u})=>this.wouldSkip(u.state.head.stream,Bo(u)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=Ni(this.screen)?this.screens.get(o)?.[0]?.position??Bo(e):s.position(Ts(this.screen,e.storedMember.floor,i+1n).start),c={floor:n.floor,
first:e.firstJoined,joined:n.joined,end:Bo(e)};return xx(c,b0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,
this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),Bo(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(n,a[0]?.position??c),[a],i(l,c)],u=n;for(let h of f)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>yn(w,c)||w.entry&&
mc(w.entry)===c,f=t.filter(w=>this.mode==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??Tr(s),h=w0(u,e,s,a+1n,f);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.
noteCommits(this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>x0(u,h,w.position,d(w)))),m=({isSkippable:w,entry:y})=>!w||
y&&mc(y),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.
move(e,t&&Eo(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.
poll(this.followed,n);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});
let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await yr(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,
requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:A.statusPeriodMs),
f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new _e(l.value);
if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Of\
fers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.
kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await dx(f,this.mode,this.followed,l);if(this.breaks!==t.breaks)return;let{stream:p}=d.head;n.ledger.record(f,u,
h),n.ledger.hindsight.check(f,h);let m=(this.followed.get(p)??d).head,[g,w]=[Ie(f.current,m.position+1n),Ie(f.current,d.head.position)];this.followed.set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},
m,h);let y=h.find(({entry:k})=>k&&mc(k)===o.key.public);if(this.wouldSkip(p,g))return;if(y){let k=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,k,d,g,y),this.spotChecks.noteRemoval(bl(y));
let S=p===t.group?[...this.followed.keys()].filter(ne):[];for(let _ of[p,...S])yield()=>this.remove(_)}else g<=w&&(yield()=>this.deliver(this.mode,h,d,g,{stream:p,position:w}))}}};function Bo({state:r,
numbering:e}){return e.position(r.head.position+1n)}function vx(r){return r instanceof $?r.refusal!=="NoAccess":[gr,$t,Lt,Ve].some(e=>r instanceof e)}var xf=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(n=>(n!==null&&n!==this.written&&this.state.merge(n),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Nr=class r extends of{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,n,s={tenure:0}){super(),this.id=t,se(v,t);for(let p of n)se(Te,p);let o=new Oo(e,t,p=>Qh(
this.parts,p).length>0);o.expect(0,n),o.want(s);let i=new hf(e,o,(p,m)=>a.askTime(p,m),()=>a.time.guess()),a=new ef(e,o,i),c=new Ro,l=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&this.rival;return{
text:Kl(m?{...m,...this.savedWrites()}:this.savedHandled(c.saved("released"))),done:()=>a.record.noteStored(p)}},f=new xf({merge:p=>this.merge(p),write:l,releaseCursors:()=>c.release()}),u=p=>{for(let m of this.
onActed)m(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()},d={user:e,directory:o,requester:a,reader:new cf(a,c),cursors:c,keeper:f,reached:h,hastenOutbox:()=>this.outbox.hasten()};this.parts=Object.
assign(d,{courier:new ml(d),erasures:new Ml(d)}),this.repeats=new lf(d),this.outbox=new Bl(d),this.writer=new Ul(d,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(p,m),this.outbox.hasten()}}static restore(e,t){
let n=vd(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,l]of n.silences)o.silences.set(c,l);i.restore(n),s.parts.requester.
losses.merge(null,n.losses),a.merge(n);for(let[c]of n.cursors)ne(c)&&i.channels.add(c);return s.parts.requester.record.merge(n.record),s.parts.requester.erased.merge(n.erased),s.markers=n.markers,s}save(){
return this.parts.cursors.confirm(),Kl(this.savedHandled())}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.
record.saved()),e.parts.requester.erased.merge(this.parts.requester.erased.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){Mw(this.parts.requester.record,e)}persist(){return this.
parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:n,directory:s}=this.parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>r.restore(e,Kl({...this.savedHandled(),
...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.snapshot(),await t.persistRecord()},fates:n.fates,losses:n.losses}}savedHandled(e=this.parts.cursors.saved()){
let{directory:t,reader:n}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,silences:[...t.silences],...n.saved(),...e,losses:this.parts.requester.losses.saved(),...this.savedWrites()}}savedWrites(){
let{record:e,erased:t}=this.parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers}}merge(e){let t=vd(e);if(t.group!==this.id)throw new RangeError("that is another group's saved\
 state");this.parts.requester.record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=un(this.markers,t.markers),this.rival=null;try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof ln&&(this.rival=t),i instanceof ln||i instanceof Kr)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(
({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);this.parts.cursors.merge(t,s.merge(n,t.losses)),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(
t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.
evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??W()),!0),
await this.writer.endLateLeaves(e);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new wt(i),c=a.sign(b.admission({group:this.id,stream:o,user:n.key.public})),l=o===this.id?{name:n.name,home:n.
home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(o,{kind:"Join",invite:a.public,proof:c,profile:l},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}get followed(){
return this.parts.reader.channels}followChannel(e){let{channels:t}=this.parts.reader;if(se(v,e),!ne(e))throw new $("Misplaced");if(!t.has(e)){if(t.size>=A.channels)throw new $("TooLarge");t.add(e),this.
parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(e)&&(this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([n,{
messages:s}])=>({stream:wo(n),next:s,time:0}));this.markers=un(this.markers,t)}clearCursors(){this.parts.cursors.clear()}firstUnread(e){return Ll(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){
let e=await this.parts.reader.probe(W());return await this.parts.erasures.review(e),e}read(e,t){return this.parts.reader.read(e,t,W())}async*pages(e,t=0n,n=2n**53n){yield*this.parts.reader.pages(e,t,n,
W())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,W(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)
se(B,n);return this.parts.reader.members(ne(e)?this.id:e,t,W())}async*list(e,t){for await(let{rows:n,numbering:s}of this.parts.reader.list(e,t,W()))for(let[o,i]of n)yield[o,A0[t](i,s)]}async own(e,t){
let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},U0,{signal:W()});return s(),n.answer.own}offers(){return this.parts.reader.offers(W())}lost(){return this.parts.requester.
fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return Uw(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({
signal:W(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:Hr(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(
e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(
e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),Ci(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),
i}async follow(e,t){let n=new yf(this.parts,e),s=async o=>{let i=await n.open(o);return Ew(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let l=0;l<qi;l++){
let{refusals:f,statement:u}=i.value.answer,h=o.map((d,p)=>{let m=_o(f[p]??null)?d.entry.annex.turn:Fa(u.value.verdicts[p]),{content:g,annex:w,deadline:y}=d.entry,k=f[p]==="WrongTurn"&&m===w.turn?y:0;return m===
null?d:this.parts.requester.signEntry(d.stream,g,m,void 0,k)});if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!n.lost.hasUntold(i.value.
chain)))throw o[0]&&c[0]?wr(o[0],c[0]):new $("NoAccess");return await Pw(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};async function kx(r,e){let t=new Nr(r,e.group,e.hints,e),n=()=>{let l=new Oo(r,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[n(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??ms(p);return{server:h,addresses:d,isHome:l===r.home,elapsedMs:performance.now()-u,tenure:m}},o=n().searchLinks().
filter(({addresses:l})=>`${l}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):ms(a);return{sources:i,chain:t.chain,authority:c}}var SS=4,ES=500,bf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(Kn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),qc)*i/100);this.grace=t===
"Home"?Math.min(s(20),Kc):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(jc):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Rr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/SS),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=ES&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),Math.max(this.leaveAt,
e)]}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Si.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Di\
rect"&&(this.isLost||this.isDoubted(e))}};var OS=[6e5,66e4],na={brief:1e3,free:3,most:1e4};function vf(r,e,t){return{until:r.after(e),cause:t}}function Gd(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var kf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,n){
[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.
hasSearched,this.excusedSince]=[!1,null],n==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=n!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){this.excusedSince??=
e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+qc&&t.excuse(e.now+Fh)}fail(e,t,n,s){let{way:o,state:i,at:a,pauseMax:c}=n,l=e.now;if(typeof s=="object"){let u=o==="Home"&&e.now<n.excusedUntil;
l=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,(u?2:1)*Kn),u&&(n.excuse(l+Rr(0)),n.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){let u=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.
due&&(this.crowded={count:this.crowded.count+1,due:e.after([u,2*u])})}else s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,
c);[n.state,n.at,n.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"||s==="Crowded"?n.hope=l:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<1/0&&(n.heldAt=Math.min(n.
heldAt,e.after(jc))),n.isHomeUnwell=!0,n.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||
s==="Declined"?xs:null;if(s==="Lied"&&(f=OS),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&e.now<a+na.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=
na.free&&e.now>h+na.most&&(f??=xs)}o==="Home"&&f&&(this.detour=vf(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(
e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,
heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),
this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+Kc];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(Dh)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;this.hasSearched=!0;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)
i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("si\
lentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=vf(e,xs,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=
!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.
isLocated&&c.isStuck(e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=l==="Direct"&&e.now<this.crowded.due,u=f?Math.max(c.
at,this.crowded.due):c.at;f&&this.hasSearched&&c.excuse(u+Fh);let h=c.kind==="Reopen"?Si.tail:Si.request,d=typeof o?.cause=="object"?o.cause.now+qh(h,o.cause.random):0,p=l==="Direct"&&(!this.isLocated||
c.barred.has(l)),m=e.hasCome(d);c.hope=Math.max(c.hope,d),c.isLost||=p&&m,!p&&m&&e.hasCome(u)&&(c.state="Sent",this.isConnected||=l==="Direct",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.
isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);
let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=
[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Rr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Dh)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"P\
robe",limit:Rr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.
has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var AS=1e3,Sf=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Fc(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new kf)].sort(([c],[l])=>c-l)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-na.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new bf(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Gd(t.detour,s),Gd(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direct"&&(i.kind="Plain"),t.
overloaded(e,i)):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):
n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type===
"Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):
n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.
errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){
this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.
regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue=
{wanted:e.now+AS,regular:e.after(xs)}}leave(e,t){this.away=vf(e,xs,t),e.decide({type:"Close",way:"Home"})}settle(e){for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(
e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[
...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(
s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,n],e.decide({type:"Check",limit:Rr(s.search.rounds)}))}};var Ef=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Sf(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Kh))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Sx({key:r},e,t){se(is,t);let n=ah(Jt(16),t);return r.first.signed(b.charter,{version:Uh,owner:r.public,server:e,salt:n})}async function Ex({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await ht(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(n.value),"OtherRequest"),{id:b.record(i),part:o}}var MS=6e4,RS=1e3,Of=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),this.followAlike(),
e&&this.recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(
e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(
ne)||(this.channels={root:e,rows:await di(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,
t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.
round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?yr(o,MS,c).catch(()=>{}):$c(s,c))}n.onActed.delete(this.acted)}async follow(e){let t=await this.
copy.resume({mode:"Heads",screen:0,signal:e}).catch(n=>{if(!(n instanceof $&&n.refusal==="NoAccess"))throw n});t||await this.passLossOn(!1);for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.
problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),n.kind==="Snapshot"){await this.passLossOn(n.snapshot.streams.length>0);let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));
this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),view:a,state:a.state});this.problem=null,await this.
nameChannels(),await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.nameChannels(),await this.recount([n.stream]))}return t!==void 0}async passLossOn(e){
let[{group:t},n]=[this,this.copy.chain?.current.loss??0];n!==this.loss&&(this.loss=n,await t.aside().meetLoss(this.copy).catch(()=>{}),e||this.board.tell({group:t.id,stream:t.id,name:"",count:null,loss:n}))}recount(e=[
...this.streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},
s]=[this,this.streams.get(e)];if(!s||n.signal.aborted)return;let[{numbering:o,storedMember:i},{tip:a,settings:c}]=[s.view,s.state],l=ne(e)?rt(i.floor-1n,0n):i.joined,f=Tw(e,o),u=n.held().filter(R=>f.includes(
R.stream)&&R.next>Ui(t.markers,R.stream));u.length>0&&(t.markers=un(t.markers,u));let[h,d]=[Ll(t.markers,e,o),Ui(t.markers,Tl(e))],{start:p,end:m}=Cw(o,h,l,a.tree.size),g=Ss(a.messages),y=(p>=m?g:s.base?.[0]===
p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,y]:void 0,await this.findOwn(s,p,qe(d,m));let k=[...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],S=Iw(g-y,[...new Set(k.map(
R=>R.position))],{start:p,end:m},o),_=k.filter(R=>o.has(R.position)).sort((R,K)=>Number(R.position-K.position)).at(-1);if(_&&(S===0||_.position>=d)){let{position:R,time:K}=_,U=S===0?Cl(e,o,R,K):[{stream:Tl(
e),next:R+1n,time:K}];t.markers=un(t.markers,U),n.marked()}let{name:L}=this.channels.rows.get(e)??c;this.streams.has(e)&&n.tell({group:t.id,stream:e,name:L,count:S,loss:this.loss})}async findOwn(e,t,n){
let[s,o]=[rt(t,e.elsewhere.end),e.elsewhere.own.filter(i=>i.position>=t)];if(s<n){let i={kind:"MessagesBefore",start:s,end:n,count:RS};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.
head.stream,i)).page)l?.author===this.board.user&&c.class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:rt(e.elsewhere.end,n)}}async messagesBefore(e,t){let n=(await this.copy.read(
e,{kind:"From",start:t,count:1})).page[0]?.header;return n&&Lw(n)}drop(e){for(let t of e){let n=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.
delete(t),n!==void 0&&this.board.tell({group:this.group.id,stream:t,name:n,count:null,loss:this.loss})}}};var TS=15e3,CS=4,Af=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new Of(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s=n.group.aside().losses.numbering(
t.stream),o=Cl(t.stream,s,t.position,t.header.time);n.group.markers=un(n.group.markers,o),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;
for(let s of t>n?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===CS)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await At(TS,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,vh(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(b.deposit,
{home:t.server,vault:{...s,notes:[],markers:l}}),{value:u}=await ht(t,{kind:"Deposit",value:f},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Le(I,u.bytes.slice(-8));
this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!vh(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);
t?.count===e.count&&t.name===e.name&&t.loss===e.loss||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var LS=64,IS=1024,_S=1577836800;function zd(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-_S,0),2**31)}async function Ox({timeLimitMs:r},e,t){let n=Math.max(t,zd())+IS,s={highest:t,answering:[],
silent:new Map};return await sa(e,async o=>{try{let i=await o.laterKey(r)??0;i<=n&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof yt?s.answering.push(o):i instanceof Lt&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function sa(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=await e(i)};return await Promise.all(Array.from(
{length:LS},s)),t}function aa(r,e){return r instanceof ke&&r.failure===e}function ca({key:r},e,t){let[n,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return r.residence(n>s?n:s,t)}async function oa(r,e,t){await ia(
r,e,t).catch(n=>{if(!(it(n,"Full")||n instanceof Lt||aa(n,"PartialList")))throw n})}async function Mf(r,e){let[{home:t,key:n},s]=[r,[...r.formerHomes.map(Rf),...e]];t&&await ia(r,t,{notes:s}).catch(async o=>{
if(!aa(o,"Outdated")||!n.phrase)throw o;let i=await Br(r,n.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await ia(r,t,{notes:s,residence:ca(r,i,Sr(r))})})}async function ia(r,e,{notes:t=[],residence:n,
gap:s}){let o=r.mayLackGroups&&!n?"Unfollowed":r.isFirstHome?null:"Unknown";if(!await Mx(r,e,{notes:t,gap:s??(o&&{kind:o})},a=>({kind:"Deposit",value:r.key.signed(b.deposit,{home:e.server,vault:{...a,
residence:n??null}})})))throw new ke("PartialList")}async function Ax(r,e,t,n,s){await Mx(r,t,s,o=>({kind:"Relist",value:e.recovery().signed(b.relisting,{home:t.server,over:b.vaultList(n),vault:o})}))}
async function Mx(r,e,t,n){let s=r.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=A.vaultNotes,i=o||t.gap?.kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,
A.vaultNotes),gap:i};return await ht(e,n(a),"Done",r.timeLimitMs).catch(c=>{throw it(c,"NotAllowed")?new ke("Outdated"):c}),o}async function Rx(r){let[{key:e,home:t},n]=[r,new Map];if(!e.phrase)throw new ke(
"NeedsPhrase");let s=await Br(r,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new ke("Outdated");let o=ca(r,s,Sr(r)),i=async({notes:c,gap:l})=>{let f=Vd(c.filter(({kind:u})=>u==="Group"));
t&&await oa(r,t,{notes:f,residence:o,gap:r.mayLackGroups?{kind:"Unfollowed"}:l})},a=async({link:c,held:l,error:f})=>{try{if(!l&&!aa(f,"NoAccount"))throw f;await oa(r,c,{residence:o})}catch(u){it(u,"No\
tRegistered")||n.set(c.server,u)}};return await i(s),await Promise.all(s.homes.slice(t?1:0).map(a)),n.size===0&&await i(await Br(r,e.phrase)),n}async function Tx(r,e){let{key:t,home:n,timeLimitMs:s}=r;
if(!n)throw new RangeError("the client has no home");let o=t.phrase&&await Br(r,t.phrase),i=o?.at(n.server);o&&i?.held&&!Vi(i)&&await oa(r,n,{residence:ca(r,o,null)});for(let a of t.phrase?[t.phrase.recovery(),
t.first]:[t.first]){let c=l=>a.signed(b.unregistration,{user:t.public,home:n.server,handle:e,place:l});try{return await Il(n,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!it(l,"NotAllowed"))throw l}}
throw new ke(t.phrase?"Outdated":"NeedsPhrase")}function Cx(r){return se(Te,r).length<=A.noteBytes/2}function Rf(r){return r.addresses.length<=1||Cx(r)?{kind:"Home",value:r}:Rf({...r,addresses:r.addresses.
slice(0,-1)})}function la({id:r,card:e}){let t=(e?[e.value.hint]:[]).filter(Cx);return{kind:"Group",id:r,hints:t}}function No(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,
...n.get(s.id)??[]]);for(let{id:s}of e)n.delete(s);return[...e.map(s=>Nr.restore(r,s.save())),...[...n].map(([s,o])=>new Nr(r,s,o))]}function Vd(r){let e=new Map;for(let t of r)t.kind==="Group"&&(t.hints.
length>0||!e.has(t.id))&&e.set(t.id,t);return[...r.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function Lx(r){let{key:e,home:t}=r;if(!e.phrase)throw new ke("NeedsPhrase");let n=await Br(r,e.phrase);if(!t||!aa(n.at(t.server)?.error,"NoAccount"))return n;let{phrase:s}=e;return ia(r,t,{}).then(
()=>Br(r,s),()=>n)}function Xd(r,e){let t=e.moveFrom(r.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new ke("Moved");return t}async function Ix(r,e,t,n){let s=No(r,t,e.notes),
o=Math.max(e.latest?.keys.number??0,r.key.keys.number),{highest:i,answering:a,silent:c}=await Ox(r,s,o),l=r.key.replacement(Math.max(i,e.gap?zd():0)),f=r.home?l.atHome(Sr(r)):l,{isTaken:u,refusals:h,unreached:d}=await BS(
{...r,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new ke("NobodyToTell");let m=!n&&e.moveFrom(r.home?.server)!==null,g=NS(r,e,n)??d??(m?new ke("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:n,doubt:g,silent:c}}async function BS(r,e,t){let n=[],s=h=>h.then(()=>!0,d=>{n.push(d)}),o=ca(r,e,Sr(r)),i=({link:h,held:d})=>d&&s(oa(r,
h,{residence:o})),a=e.at(r.home?.server),c=a&&await i(a),l=[c,...await Promise.all(e.homes.filter(h=>h!==a).map(i))],[f]=n,u=async h=>{if(await h.laterKey(r.timeLimitMs)!==null)throw new $("WrongKey")};
return c||l.push(...await sa(No(r,t,[]),h=>s(u(h)))),{isTaken:l.includes(!0),refusals:n,unreached:f}}function NS({key:r,home:e,mayLackGroups:t},{homes:n,hasMore:s,gap:o},i){let a=n.find(({link:l,held:f})=>!f&&
(!i||l.server===e?.server)),c=s||o?.kind==="Unfollowed"||o&&!r.isBound||!e&&t;return a?.error??(c&&!i?new ke("PartialList"):null)}async function _x(r,e,t){let[n,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),
new Map,r.key],i=f=>f.announceKeys(t!==null).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return Mf(r,e.map(la)).then(()=>null);let f=await Br(r,o),u=No(r,[],f.notes).filter(({id:p})=>!n.has(p)),h=HS(
r,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.all([h,sa(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),sa(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??
null,groups:s}}async function HS(r,e,t,n,s){let o=t.at(r.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(
l=>l!==o&&l.held?.keyring.keys.number!==r.key.keys.number).filter(i).map(({hint:l})=>Rf(l)),...Vd([...t.notes,...n.map(la)])];await Ax(r,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var Ho=class r{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:n,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!ot(c,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new Ei(n,s.server,n.addresses(s)):null,[m,g]=[new Vc(n,p!==null),new Ef(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},y=w&&nr(w)?w:null;
this.user={key:t instanceof Gt?t:Gt.import(t.exportSeed()),name:c,home:p,homeHint:y,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:n.public,home:s.server,handle:e,certificate:n.credential};await Il(s,l=>{let f=n.signed(b.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return Tx(this.user,e)}get keyring(){return this.user.key}get home(){return this.options.home}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){
let{user:n}=new r({...t,key:e.recovery()}),s=await Br(n,e),o=s.moveFrom(t.home?.server)!==null,i=o?Xd(n,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new ke(
"NoAccount");let c=s.latest??Gt.restore(e,null),l=o?c.atHome(s.residence?.home??null):i?c.atHome(Sr(n)):c,f=s.homes.filter(d=>d!==a&&!(i&&Vi(d))).map(({hint:d})=>d),u=new r({...t,key:l,home:i,formerHomes:f,
mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new ke("PartialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return Mf(this.user,[{
kind:"Handle",value:e},...t.map(la)])}async tellFormerHomes(){let{key:e,formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:Rx(this.user).catch(n=>new Map(t.map(({server:s})=>[s,n])))}replacement(e){
return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let n=await Lx(this.user),s=Xd(this.user,n),{user:o,options:i}=s?new r({...this.options,home:s}):this,
{keyring:a,groups:c,notes:l,...f}=await Ix(o,n,e,t),u=new r({...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return _x(this.
user,e,this.replacing)}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:No(this.user,e,t),handle:n,gap:null}}async found(e,t,n="SinceJoin"){if(!ot(t,A.streamNameBytes))
throw new RangeError(`a name has at most ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Sx(this.user,e,t)}async chartered(e,t){let{addresses:n}=e;this.keyring.homeProof(Sr(this.user),
ue);let{id:s,part:o}=await Ex(this.user,e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=qn(e),s=this.invited(n);return{group:s,session:await s.join(
n,t)}}async diagnose(e){return kx(this.user,qn(e))}invited(e){return new Nr(this.user,e.group,e.hints,e)}group(e,t=[]){return new Nr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():
this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}inbox(e){return new Af(this.user,e)}restore(e){return Nr.restore(this.user,e)}};var fa=class{addresses({web:e}){return e&&PS(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+ag,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function PS(r){if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(
r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function H(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Xe(r,e,...t){let n=H("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Bx(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ee(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function pe(r){return H("bdi","",Er(r))}function Er(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Tf(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function Qn(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Tf(r.value)?"":"Type a name that can be seen.")),r}function Yd(r){return Tf(r)?.toUpperCase()??""}function Cf(r,e){let t=H("span",
"avatar",Yd(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function Lf(r,e){let t=r.querySelector(".unread")??r.appendChild(
H("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function es(...r){let e=Object.assign(Xe("close",()=>t.remove()),{ariaLabel:"Close"}),t=H("p","banner",H("span","",...r),e);return t}
function On(r){let e=H("code","",r.slice(0,8));return e.title=r,e}function nt(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function If(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Nx={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},_f=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Nx))this.lines.
set(e,Object.assign(H("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(H("strong","",Nx[e],H("span","unseen",`: ${t}. `)),H("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=H("span","who",...t?[pe(t)," "]:[],On(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${nt(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return H("li",a?"current":"",this.server(o),H("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${nt(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var US=2e3;function ua(r){return(r instanceof re?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof De)}async function Bt(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,US*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof re||n instanceof Wt)||ua(n))throw n;e(n),await t}}}var Qd=(r,e)=>e.some(t=>r instanceof t),Hx,Px;function DS(){return Hx||(Hx=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function FS(){return Px||(Px=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var ep=new WeakMap,Jd=new WeakMap,Bf=new WeakMap;function jS(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(Ps(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return Bf.set(e,r),e}function qS(r){if(ep.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});ep.set(r,e)}var tp={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return ep.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return Ps(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function jx(r){tp=r(tp)}function KS(r){return FS().includes(r)?function(...e){return r.apply(rp(this),e),Ps(this.request)}:function(...e){return Ps(r.apply(rp(this),e))}}function $S(r){return typeof r==
"function"?KS(r):(r instanceof IDBTransaction&&qS(r),Qd(r,DS())?new Proxy(r,tp):r)}function Ps(r){if(r instanceof IDBRequest)return jS(r);if(Jd.has(r))return Jd.get(r);let e=$S(r);return Object.is(e,r)||
(Jd.set(r,e),Bf.set(e,r)),e}var rp=r=>Bf.get(r);function qx(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=Ps(i);return n&&i.addEventListener("upgradeneeded",c=>{n(Ps(
i.result),c.oldVersion,c.newVersion,Ps(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var WS=["get","getKey","getAll","getAllKeys","count"],GS=["put","add","delete","clear"],Zd={};function Ux(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(Zd[e])return Zd[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=GS.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||WS.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return n&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return Zd[e]=o}jx(r=>({...r,get:(e,t,n)=>Ux(e,t)||r.get(e,t,n),has:(e,t)=>!!Ux(e,t)||r.has(e,t)}));
var zS=["advance","continue","continuePrimaryKey"],Dx={},np=new WeakMap,Kx=new WeakMap,VS={get(r,e){if(!zS.includes(e))return r[e];let t=Dx[e];return t||(t=Dx[e]=function(...n){np.set(this,Kx.get(this)[e](
...n))}),t}};async function*XS(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,VS);for(Kx.set(t,e),Bf.set(t,rp(e));e;)yield t,e=await(np.get(t)||
e.continue()),np.delete(t)}function Fx(r,e){return e===Symbol.asyncIterator&&Qd(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&Qd(r,[IDBIndex,IDBObjectStore])}jx(r=>({...r,get(e,t,n){return Fx(
e,t)?XS:r.get(e,t,n)},has(e,t){return Fx(e,t)||r.has(e,t)}}));var Us=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async n=>{let{store:s,done:o}=n.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,n=await t?.catch(()=>null);try{if(n)return await e(n)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=qx(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ts="guildhall.keys",YS=new Us(ts,"keys");function sp(){let[r,e]=[localStorage.getItem(ts),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:null}var $x;async function Wx(){
await op(r=>r??sp()??ip(Gt.generate()))}function or(){return sp()??$x}async function op(r){let e=await YS.update(ts,t=>JSON.stringify(r(t?JSON.parse(t):null)));$x=JSON.parse(e),localStorage.setItem(ts,
e)}function ha(r){return op(()=>r)}function Po(r){return op(e=>({...e??or(),...r}))}function ip(r){return{keyring:r.export(),unsaved:r.phrase?.words()}}function ap(r){let e=sp();return e!==null&&Gt.import(
e.keyring).public===r}var cp=({id:r})=>`guildhall.told.${r}`;function lp(r){r.chain&&localStorage.getItem(cp(r))===null&&fp(r)}function Nf(r){return lp(r),Number(localStorage.getItem(cp(r)))}function fp(r){localStorage.setItem(
cp(r),`${r.chain?.current.loss??0}`)}var Gx=(r,{id:e})=>`guildhall.unstored.${r}.${e}.`,up=0;async function hp(r,e,t){let n=Gx(r,e)+t.id;up=Math.max(up+1,Date.now());try{localStorage.setItem(n,ra({order:up,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(n))}function zx(r,e){let n=Object.keys(localStorage).filter(s=>s.startsWith(Gx(r,e))).map(s=>({key:s,item:$d(localStorage.getItem(s)??"")}));
return n.sort((s,o)=>s.item.order-o.item.order),Promise.all(n.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):hp(r,e,o)))}var Hf="guildhall.group.",Vx="guildhall.open.",JS=2e3,ZS=new Intl.Collator(void 0,{numeric:!0});function Yx(){navigator.storage?.persist()}function Uo(){return localStorage.getItem("guildhall.name")??
""}function da(r){localStorage.setItem("guildhall.name",r)}function ns(){return Object.keys(localStorage).filter(t=>t.startsWith(Hf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>ZS.
compare(t.name,n.name))}var Xx=new Us("guildhall","groups"),Jx=new Us("guildhall.memberships","memberships");async function Zx(){for(let r of await Jx.readAll()){let{user:e,id:t,name:n}=JSON.parse(r);
!rs(t)&&ap(e)&&localStorage.setItem(Hf+t,JSON.stringify({id:t,name:n}))}}function QS(r){return{read:()=>Xx.read(r),update:async e=>{await Xx.update(r,e)}}}var Jr=class r{constructor(e,t,n,s){this.group=
e;this.user=t;this.store=n;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(Vx+e.id)??s?.open??e.id,lp(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[rs(t),QS(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),zx(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(Vx+this.group.id,e),this.list(rs(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:n}]=[this,this.keep()],s=rs(n)?.name!==t;await Promise.all([this.group.persist(),s&&Jx.update(n,()=>JSON.stringify({user:e,id:n,name:t}))]),this.list(void 0)}list(e){if(!ap(this.
user))return;let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Hf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},JS)}};function rs(r){return JSON.parse(localStorage.getItem(Hf+r)??
"null")}function ir(){return Gt.import(or().keyring)}function eb(){let r=({public:t,keys:n})=>`${t} ${n.number}`,e=r(ir());addEventListener("storage",({key:t})=>t===ts&&r(ir())!==e&&location.reload())}function Ff(){
return or().unsaved}function Pf(r){return Promise.all(ns().map(async({id:e})=>(await Jr.open(r,e)).group))}function eE({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(r)throw r}var tE=3e3,Df=class{constructor(e){this.home=e;this.options={home:e,transport:new fa}}home;options;isReplacing=!1;client(e=""){
let[t,n]=[ir(),!!or().listed];return new Ho({...this.options,key:t,name:e,protectsOwnership:!Ff(),mayLackGroups:n&&!t.isBound,isFirstHome:!n})}async register(e,t){await e.register(Uf(e),t).catch(n=>{if(!(n instanceof
_e&&n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,tE));await Promise.race([Bt(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(Uf(e),[t,...await Pf(e)]),or().listed||await Po({listed:!0}))}async addPhrase(){let e=or();await ha(ip(ir().withRecovery()));let t=this.client();await t.deposit(Uf(t),[]).catch(async n=>{
throw n instanceof ke&&await ha(e),n}),eE(await t.announceKeys(await Pf(t)))}async confirmSaved(e){let t=this.client(),{server:n,addresses:s=[]}=this.home,o=t.keyring.unlocked(Wr.parse(e)).atHome({server:n,
addresses:s});await this.register(t),await t.deposit(Uf(t),await Pf(t)),await Po({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,n){let s=this.client().withKeys(ir().unlocked(Wr.parse(
e))),o=await Pf(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await ha({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:rs(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>n.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await Po({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await Qx(i,a.slice(o.length))}async restore(e){let[{client:t,groups:n,gap:s},o]=[await Ho.recover(Wr.parse(e),this.options),
ir()],i=o.public===t.keyring.public;if(!i&&ns().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await ha({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===or().keyring?or().unfinished:void 0}),await Qx(t,n)}};async function Qx(r,e){let t=async n=>{let s=await n.snapshot().
catch(()=>null),o=await Jr.open(r,n.id);o.group.merge(n.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??n.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function Uf({keyring:r}){
return`web-${r.public.slice(0,16)}`}var tb="No server could answer for this group. Try again in a moment.",rE={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function dp(r,e){return r instanceof re&&r.errors.some(({cause:t})=>t instanceof _e&&t.problem.kind===e)}function An(r){let e=r instanceof $&&rE[r.refusal];if(e)return e;if(r instanceof _e&&
r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Ht)return`No receipt came, so that may or may not be saved. ${An(r.cause)}`;
if(r instanceof tr)return"The server has lost a ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(r instanceof $t)return"The server is full. Members can still\
 read, leave and delete. Ask its operator for more room.";let t=o=>dp(r,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Y\
our home says that the group is stopped. Ask the operator of its server.";if(r instanceof _e&&r.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(pp(r))
return`This server does not let you register. Ask its operator for a token, or to allow your key: ${ir().public}`;let n=ua(r);if(n)return`A server's answer failed the check \u201C${n.failure}\u201D, and wa\
s thrown away.`;if(r instanceof re)return tb;let s=Er(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function rb(r){let e=An(r instanceof Ht?r.cause:r);return`${e===
tb?"No receipt has come yet.":e} The page keeps trying.`}function pp(r){return r instanceof _e&&r.problem.kind==="NotAllowed"}function We(r,...e){let t=r instanceof Ve&&r.evidence,n=t?Xe("link",()=>nE(
t),"Save the evidence"):"";ee("problem").replaceChildren(es(An(r),n&&" ",n,...e))}async function jf(r,e){r.inert=!0;try{await e()}catch(t){r.inert=!1,We(t)}}function Mn(){ee("problem").replaceChildren()}
function nE(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Rn=ee("dialog");function jt(r,e,t,n){let s=!1,[o,i]=[H("p",""),H("button","",t)];[o.role,i.type,Rn.ariaLabel]=["alert","submit",r];let a=Xe("link",()=>Rn.close(),"Not now"),c=H("form","",H("h1","",
r),...e,o,H("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&Rn.close()}catch(f){o.append(An(f))}i.
disabled=!1}),Rn.replaceChildren(c),Rn.onclose=()=>Rn.open||c.remove(),Rn.open||Rn.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Rn.addEventListener("close",()=>l(s),{once:!0}))}
function Xt(r,e){return H("label","",r,e)}var qf=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!n,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);Ds("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";Ds("new-channel",i&&(()=>this.createChannel(e)));let a=t?.channel;if(Ds("change-channel",i&&a&&(()=>this.changeChannel(
t.id,a))),t&&ne(t.id)){Ds("make-invite",i&&(()=>this.invite(e,e))),Ds("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}
Ds("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;Ds("leave",t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${c?"group":
"circle"}`}createChannel({settings:e}){let[t,n]=[Qn(H("input","")),nb(e.full_since!==null)],s=["Every member can read a channel.",Xt("Name",t),Xt("Newcomers can read what came before them",n)];jt("New\
 channel",s,"Create",async()=>this.enter(await lh(this.group,t.value.trim(),n.checked?"Full":"SinceJoin")))}changeChannel(e,t){let n=Object.assign(Qn(H("input","")),{value:t.name}),s=nb(t.is_archived),
o=[Xt("Name",n),Xt("Archived: it can be read, and nobody posts",s)];jt("Change this channel",o,"Save",async()=>{n.value.trim()!==t.name&&await fh(this.group,e,n.value.trim()),s.checked!==t.is_archived&&
await uh(this.group,e,s.checked)})}createCircle(){let e=Qn(H("input",""));jt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Xt("Name",e)],"Create",async()=>this.enter(
await this.group.createCircle(e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=H("div","",`${s} the lin\
k can join `,pe(t.settings.name)," for 7 days.");jt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(H("textarea",""),{value:i,
readOnly:!0,rows:5});jt("Invite people",[o,Xt("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no\
 longer be able to read ",pe(t.name),`${n}. Your messages stay.`];jt("Leave?",[H("div","",...s)],"Leave",()=>this.group.leave(e))}};function nb(r){return Object.assign(H("input",""),{type:"checkbox",checked:r})}
function Ds(r,e){Object.assign(ee(r),{hidden:!e,onclick:e||null})}var Do=class{root;choose;name=pe("");constructor(e,t){this.choose=Xe(e,t,this.name),this.root=H("li","",this.choose)}draw(e,t,n){this.name.textContent!==Er(e)&&(this.name.textContent=Er(e)),Lf(this.choose,
t),this.choose.ariaCurrent=String(n)}};var sb="0".repeat(64),Kf=class{constructor(e,t,n){this.group=e;this.choose=t;this.onChange=n}group;choose;onChange;rows=new Map;buttons=new Map;listed=sb;wanted=sb;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new Do("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Bt(()=>di(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof $||We(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),n=ee("channels");(t.length!==n.children.length||t.some((s,o)=>s!==n.children[o]))&&n.replaceChildren(...t)}};var $f=class{constructor(e,t,n){this.user=e;this.stream=t;this.send=n;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){Mn();try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${nt(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){We(e)}}};var sE={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},oE="This group cannot be reached. It will catch up by itself.",iE="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[aE,cE]=[5,2e3],Wf=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${An(e.cause)}`,this.isOut||=e.cause instanceof re||e.cause instanceof
Wt,this.isBroken||=["Rollback","Fork"].includes(ua(e.cause)?.failure??""),dp(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>aE?setTimeout(t,cE):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof re||We(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${iE}.`:this.
isOut?oE:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&sE[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var ob=5,lE={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Revoke:"t\
he end of an invite"};function fE(r){return r.kind==="Create"?H("span","","the circle ",pe(r.name)):r.kind!=="Message"?lE[r.kind]??"a change":/^text\//i.test(r.content_type)?pe(new TextDecoder().decode(
r.body).slice(0,80)):"a message"}function mp(r){return[...r.slice(0,ob).flatMap((t,n)=>[n>0?", ":"",fE(t)]),r.length>ob?", and more. ":". "]}var Fo=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.
assign(H("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().
filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===
0];let n=mp(e.map(({addressed:c})=>c.entry.content)),s=Xe("link",()=>jf(s,()=>this.each(e,c=>this.repeat(c))),"Send again"),o=Xe("link",()=>this.each(e,c=>this.group.dismiss(c)),"Dismiss"),a=[`The ser\
ver ${e.every(({isCertain:c})=>c)?"has":"may have"} lost ${nt(e.length,"commit")} of yours: `,...n];this.root.replaceChildren(H("p","",...a,s," ",o))}async repeat(e){await this.group.repeat(e).catch(t=>{
let n=t instanceof Ht?t.cause instanceof $:t instanceof $&&t.refusal==="NoAccess";if(n&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),We("it is too late to bring that circle b\
ack. Make a new one");if(!(n||t instanceof $||t instanceof mr))throw t;We(t)})}async each(e,t){let n=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),n&&
!this.hasJoin&&location.reload()}}};var Gf=class{lines=new Map;show(e,...t){this.drop(e);let n=es(...t);this.lines.set(e,n),ee("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function zf(r){return r?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Vf(r){return`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function ib({current:{copied:r,
server:e},tenures:t},n){let[s,o]=[n.server(e),t.at(-2)?.server===e];return r!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var uE=20,Xf=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=H("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await Bt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,uE),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[H("li","offer",`and ${nt(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await jf(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Xe("l\
ink",()=>s(a),a)),i=H("li","offer",H("span","",this.people.label(n)," offers you a place in ",pe(t)),...o);return i}};var Yf=class{constructor(e,t,n){this.user=e;this.group=t;this.screen=n;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let s=(o,i)=>Xe("link",()=>Promise.all(this.failed().map(i)).catch(We),
o);this.summary.append(H("span",""),s("Send all again",({id:o,content:i})=>i&&this.outbox.retry(o)),s("Discard all",({id:o})=>this.outbox.discard(o))),ee("outbox").before(this.summary)}user;group;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.
assign(H("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(({failure:e,isNeedless:t})=>e&&!t)}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),
e,{kind:"Message",content_type:"text/plain",body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;
let o={kind:"Retract",position:t,salt_hash:b.salt(n.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{
id:n,status:s,authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}add(e,t,n){hp(this.user,this.group,{id:e,stream:t,content:n}).catch(We),this.start(),ee("outbox").
lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.
rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,n]=[this.failed().length,new Set(this.
group.lost().map(({addressed:a})=>a.stream))],s=[...e.values()].filter(a=>this.drawRow(a,n.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${nt(t,"message")} m\
ay not be in the group.`);let o=s.findLast(({status:a})=>a==="Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(
c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.
seen.has(t)&&!e.isNeedless:(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.
member.floor;return n!==void 0&&(t??n)>=n}drawRow(e,t){let n=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);if(n.status===s+i)return!1;let a=(f,u)=>Xe("link",()=>u().catch(We),f),c=s===
"held"||s==="failed"&&e.content,l=H("small","",o,pe(n.streamName),i);return c&&l.append(a("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&l.append(a(c?"Discard":"Dismiss",()=>this.
outbox.discard(e.id))),[n.status,n.shown.className]=[s+i,s],n.shown.lastElementChild?.replaceWith(l),!0}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",
pe(s?.timeline.textAt(n.position)?.slice(0,80)??`#${n.position}`)]:[pe(n?.kind==="Message"?new TextDecoder().decode(n.body):"")],i=H("li","",H("p","unsent",...o),H("small","")),a={shown:i,content:n,streamName:s?.
name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e,t){let[{status:n,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.
stream(e.stream)?.slowS;return i?["failed","To ",`: Slow mode is on, so wait ${nt(i,"second")} after your last post.`]:s?["failed","To ",`: ${hE(s,e.content!==null,t)}`]:n==="Waiting"?o?["held","To ",
`: ${rb(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function hE(r,e,t){return r==="Unknown"&&(t||!e)?
"The server has lost this, as far as this page can tell.":r==="Unknown"?"It may have been saved before you were removed.":r==="OverQuota"?"It is longer than you may write in this group for now.":r==="\
Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":r==="Lost"?"The server has lost a message of yours, which this browser no longer has.":An(r==="NotMember"?
new mr:new $(r))}var dE=500,Jf=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=H("span","who",pe(this.nameOf(e))," ",On(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return Cf(e,this.
nameOf(e))}keyTag(e,t,n){let s=H("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.
get(e)??n.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await If();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Bt(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let n=e.filter(o=>!t.has(o)),s=n.length>0?await Bt(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof $||We(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:dE});for(let{
author:n,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Yd(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Tf(t)?Er(t):
"someone"}};var pE=1e3,ab=40,cb={Owner:0,Moderator:1,Member:2},Zf=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Bt(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof $||We(t)}this.isListing=!1}}follow(e){e.members<=ab&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>H(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":H("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,H("li",
"more",`and ${nt(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>cb[e]-cb[t]).slice(0,ab)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=pE)break;return e}};var mE=300,gE=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),wE=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),yE=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function gp({
header:r}){return yE.format(r.time*1e3)}function pa(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=H("span","stamp",gE.format(o),H("span","",` \xB7 #${e}`));return i.title=`${wE.format(o)}
Commit ${t}
Tenure ${n.tenure}`,H("li",r,...s,i)}function wp(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return pa("withheld",r,H("p","",H("strong","","Withheld."),t))}function yp(r,e){
if(!r.entry)return wp(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return pa("event",r,H("p","",o.server(n.server)," t\
ook a new key for this group"));let f=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return pa("seal",r,H("p","",H("strong","","Handoff."),...f))}if(n.kind!=="\
Message")return pa("event",r,H("p","",...xE(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?H("p","text",Er(new TextDecoder().decode(n.body))):H("p","opaque",`${nt(n.body.length,"byte")} of `,
pe(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=pa("message",r,s.avatar(t),H("div","author",s.label(t),c),i);if(t===e.me){
let f=Xe("link retract",()=>e.retract(r),"Retract");l.append(f),l.tabIndex=-1}return l}function fb(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<mE}function xE(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",pe(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return r.value.kind==="Archive"?[e,r.value.is_archived?" archived a channel":" reopened a chann\
el"]:[e,r.value.kind==="Create"?" created the channel ":" renamed a channel to ",pe(r.value.name)];case"BeginChannel":return["This channel began"];case"Upgrade":return["The server moved this stream to\
 a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," bann\
ed ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their n\
ame"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...vE(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[
e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"R\
etract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${lb(r.ranges)}`];case"Missing":return[`The copy lacked the texts of ${lb(r.ranges)}`];case"PassOwnership":return[t.label(r.
user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Rehome":return[t.label(r.user)," changed \
their home"];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anything from #${r.first_lost} until here is lost.`];case"\
Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server),
" was given up. That server may have read a copy."]}}function lb(r){return r.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function bE({kind:r,value:e}){let t=e?"only moderator\
s":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${nt(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} mak\
e circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Locked":return e?" locked\
 the group down":" lifted the lockdown";case"Closed":return e?" closed the group":" opened the group again"}}function vE(r){switch(r.kind){case"Name":return r.value?[" renamed this to ",pe(r.value)]:[
" changed the name"];case"Topic":return r.value?[" set the topic: ",pe(r.value)]:[" changed the topic"];case"History":return[r.value==="Full"?" opened history from here on to newcomers":" closed histo\
ry to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${nt(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderato\
rs"} set application keys`];case"Rule":return[bE(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",pe(r.name)]}}var ub=1e3,xp=50,kE=80;function hb({entry:r}){let e=r?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&r?.annex.covers.some(t=>t?.kind==="Salt")===!0}function SE({entry:r},e){let t=r?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:n,end:s})=>n<=e&&e<s)}var Qf=class{constructor(e,t,n,s,o){this.member=e;this.context=t;this.readBefore=n;this.readAt=
s;this.onRead=o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=H(
"div","top");list=H("ol","");root=H("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<kE}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&wf(t.commit)?.text)??null}jumpTo(e){let[t,
n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<xp||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,n.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<ub;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let n=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let n=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-ub)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let n=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)n(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>n(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!n(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:yp(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],gp(n)],c=!i||gp(i.commit)!==a;s.querySelector(".day")?.remove();let l=n.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(H("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&fb(i.commit,n))})}withhold(e){if(e.
length!==0)for(let[t,n]of this.rows.entries()){let s=hb(n.commit)&&e.find(a=>SE(a,n.commit.position));s&&this.reread(n,s.position).catch(We);let o=n.shown.className==="message"&&e.find(a=>vl(a,n.commit));
if(!o)continue;let i=wp(n.commit,o.position);n.shown.replaceWith(i),[n.shown,n.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let n=await Bt(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||n?.id!==e.commit.id||hb(n))return;let o=yp(n,this.context);e.shown.replaceWith(o),this.rows[s]={commit:n,shown:o,purge:n.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>We(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=Xe("older",()=>this.loadOlder(t),`Load older (${nt(he(t)-he(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=he(e),o=s===
0n?"This is the start of the stream.":`The ${nt(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(H("p","floor",H("strong","",`Your floor is #${e}.`),` ${o}`))}};var db=20,EE=6e4,jo=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.list=n;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this,n.replaceChildren();for(let o of ns())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...n){let s=H("a","",H(
"span","unseen","Return to "),pe(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(H("li","",s,...n))}async lookBack(e){let t=await Jr.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let n=t.group.lost().length>0;this.addLink(e,` You are a member again.${n?" The server has lost commits of yours.":""}`)}async start(){let e=ns().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,db))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>Jr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
db:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(n=>{this.askNow=n});for(let n of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(n)||(await n.snapshot().catch(
()=>{}),this.drawLoss(n));await Promise.race([t,new Promise(n=>setTimeout(n,EE))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==Nf(e)&&t.after(H("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:n,nextHopProtocol:s})=>n.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??0);t.set(n,i),e.set(s,o??0);let[a,c]=[this.links.get(
n),this.groups.find(({id:l})=>l===n)];c&&this.drawLoss(c),a?Lf(a,i):this.shown?.setUnread(s,o??0)}}};var OE=100,eu=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,Nf(o)],this.people=new Jf(o,c=>this.notices.show(c,this.people.label(
c)," has replaced their key.")),this.actions=new qf(o,c=>this.select(c)),this.channels=new Kf(o,c=>this.select(c),()=>{for(let c of this.streams.keys())this.draw(c);this.drawActions()}),this.selected=
o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.composer=new $f(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new Wf(
s,()=>n.register(t)),this.pending=new Yf(i,o,{stream:c=>{let l=this.streams.get(c);return l&&{name:this.nameOf(l),timeline:l.timeline,slowS:l.state.settings.rules.slow_s}},setAwaited:c=>this.liveness.
setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new jo(t,n.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Gf;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new Xf(this.group,this.people),s=new Fo(this.group,()=>this.kept.save());ee("notice").after(n.root,s.root),this.group.outbox.onChange(()=>s.
draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.
showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),n.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.streams.get(this.
group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await If()}finally{this.liveness.end()}if(this.composer.close(),n.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.
show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been\
 banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot),this.
tellLoss();for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed\
 you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),ne(this.selected)&&e.stream===n.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=
!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,
n);let s=ib(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}tellLoss(){let[e,t]=[zf(this.group.chain),this.group.chain?.current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&
this.notices.show("handoff",Vf(e)),fp(this.group),this.unread.askNow())}open({state:e,member:t,numbering:n}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(n)??null;if(s===this.group.
id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.channels.follow(e)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.
keepOnly(n,i),this.streams.set(s,{...o,numbering:n});return}o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Mn();let a=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBe\
fore",start:0n,end:h,count:OE});return this.noteVerified(d),d.filter((p,m)=>m===0||!p.isSkippable)},c=async h=>(await this.group.read(s,{kind:"From",start:h,count:1})).page[0],l=new Qf(t,this.context,
a,c,h=>this.markRead(h));l.root.hidden=s!==this.selected,ee("timelines").append(l.root);let f=new Zf(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??this.addButton(s);this.streams.set(s,
{timeline:l,roster:f,button:u,numbering:n,state:e}),s===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(ne(e))return this.channels.buttonOf(e);let t=new Do(e===this.group.id?"wide":
"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.name??e.settings.name}membersOf(e){return this.streams.get(ne(e)?this.
group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),ne(e)?this.channels.draw():
(t.button.root.remove(),this.notices.show(e,"You are no longer in ",pe(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.
rules;e.state=t,s&&this.drawActions(),n&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.follow(t),(t.head.stream===this.group.id||e===this.membersOf(
this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,
t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(
i,n),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected);
t&&(document.title=`${e?"\u25CF ":""}${Er(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(
n))?.next??0n;ne(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.
markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${nt(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,
this.kept.setOpen(e),ne(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&Mn(),this.composer.show(e);for(let[t,{timeline:n}]of this.streams)n.root.hidden=t!==e;this.showUnread(),
this.loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??
[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:this.membersOf(t)?.roster.roleOf(this.context.me)??n.timeline.
member.role,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===
e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),n.settings],c=this.channels.rows.get(e)?.is_archived?
"Archived channel":"Channel",l=e===this.group.id?"Group":ne(e)?c:"Circle";this.drawTitle(),ee("title").replaceChildren(pe(i)),ee("topic").replaceChildren(...a?[pe(a)]:[]),ee("subtitle").replaceChildren(
`${l} of ${nt((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",pe(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new $("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function pb(r){return Object.assign(H("input",""),{type:"checkbox",checked:r})}var AE={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},tu=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("stor\
age",({key:t})=>t===ts&&this.remind()),this.remind(),this.news&&Po({news:void 0})}account;news=or().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=or();ee("remin\
der").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[es(AE[this.news]," ",Xe("link",e,"OK"))]:[]}warning({groups:e,
isInDoubt:t}){let n=e.flatMap(({name:o})=>["Your earlier key may still work in ",pe(o),". "]);return es(...n,t?"Your home could not show that it lists all your groups. Your earlier key still works in \
any that this page lacks, so open those by an invite. ":"",Xe("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[ir().certificate!==null,Ff()!==void 0],n=e?"Clearing this browser's da\
ta would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Xe("link",()=>this.open(),e?"Save your recovery phrase":"Add a recovery phrase");
return e&&!t?[]:[es(n," ",s)]}open(){let e=Ff();e?this.showWords(e):ir().certificate?this.replace():this.add()}add(){jt("Add a recovery phrase",["Twelve words will bring you back to your groups on any\
 device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=H("ol","",...e.split(" ").map(s=>H("li","",
s)));t.translate=!1;let n=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;jt("Your recovery phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){
let t=["Type the words from your copy. This browser then forgets them.",Xe("link",()=>this.open(),"Show the words again")];this.show("Check your copy",t,"Check",async n=>{await this.account.confirmSaved(
n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Xe("link",()=>this.restore(),"Replaced it on another device? R\
estore this one"),[{unfinished:n,gone:s=[]},o]=[or(),pb(!1)],i=n?.isInDoubt?[Xt("This page lists all my groups",o)]:[],a=[...n?.groups??[],...s].map(f=>({...f,box:pb(s.includes(f))})),c=a.map(({name:f,
box:u})=>H("label","",H("span","",pe(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your key",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(
f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your\
 phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(H("tex\
tarea",""),o);jt(e,[...t,Xt("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function bp(r,e,t){let[n,s]=[ir().public,Uo()||"You"],o=H("strong","",pe(s));o.dataset.key=n;let i=H("small","",On(n)," on ",pe(r.name));ee("me").replaceChildren(Cf(n,s),H("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=Qn(Object.assign(H("input",""),{value:o.textContent})),c=[Xt("Your name in this group",a),Xe("link",()=>e.open(),"Your key")];jt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),da(a.value.trim()),o.replaceChildren(pe(a.value.trim()))})}}var mb={mode:"Messages",screen:xp,newestFirst:!0},Zr=new _f;async function ME(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new re([]);return{...e,web:e.web??new URL(".",location.href).href}}async function wb(r,e,t,n){let s=r.client(Uo()),
o=await Jr.open(s,t,n),{group:i}=o;i.clearCursors(),Zr.set("invite","passed",On(t),n?" from your invite":" from your last visit");let a=async()=>(Zr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async l=>{if(!pp(l)||!await TE(r,s))throw l}),Zr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,mb):i.resume(mb)).finally(()=>i.chain&&Zr.showChain(i.chain,i)));try{let c=await Bt(
a,l=>We(l instanceof Wt?l:"this group cannot be reached. The page keeps trying",...RE(i)));Mn(),Yx(),o.name=c.snapshot.streams[0]?.state.settings.name,Uo()||da(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,bp(r.home,e,i),await new eu(o,s,r,Zr).follow(c)}catch(c){if(r.isReplacing)return;if(c instanceof
Ve&&await o.save(),n||!(c instanceof $&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new $("Banned");let[l,f]=[new Fo(i,()=>o.save()),zf(i.chain)];throw l.hasJoin&&f?new ru(l,f):(await o.
setEnd("out"),c)}}var ru=class extends ${constructor(t,n){super("NoAccess");this.lost=t;this.copied=n}lost;copied;show(){this.lost.draw(),We("you are not a member here",` ${Vf(this.copied)}`),ee("grou\
ps").before(this.lost.root)}};function RE({outbox:r}){let e=r.items().flatMap(({status:t,content:n})=>t==="Waiting"&&n?[n]:[]);return e.length>0?[" Waiting to be sent: ",...mp(e)]:[]}function TE(r,e){
let t=Object.assign(H("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=H("div","",pe(r.home.name)," takes new users only with a token from its operator.");return jt("\
You need a token",[n,Xt("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function yb(r){Zr.failRunning(),ee("hall").hidden||Zr.set("tail","failed","Stopped"),We(r)}function gb(r,e,t){
let n=ee("invite"),s=Qn(ee("name")),o=ee("join-button");ee("welcome").hidden=!1,s.value=Uo();let i=ns().filter(({end:l})=>!l);new jo(r.client(),r.home.web,ee("groups")).start(),i.length>0&&(ee("greeti\
ng").textContent="Welcome back"),ee("join").addEventListener("submit",async l=>{l.preventDefault(),Mn(),o.disabled=!0;try{let f=qn(n.value);da(s.value.trim()),await wb(r,e,f.group,f)}catch(f){ee("invi\
te-field").hidden=!1,yb(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===CE(n.value)),ee("name-field").hidden=s.disabled};if(n.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");Zr.set("invite","running");let c=qn(t);Zr.set("invite","passed",On(c.group)," from your invi\
te"),n.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function CE(r){try{return qn(r).group}catch{
return null}}function LE(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function IE(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>We(n)),Bx(),await Wx(),await Zx(),eb();let r=new Df(await Bt(ME,()=>We(
"this site cannot be reached. The page keeps trying")));Mn();let[e,t]=[new tu(r),LE()];if(bp(r.home,e),!rs(t))return gb(r,e,t);try{await wb(r,e,t,null)}catch(n){if(!(n instanceof $&&ee("hall").hidden))
throw n;Zr.set("snapshot","waiting","Refused"),n instanceof ru?n.show():We(n),gb(r,e,"")}}IE().catch(yb);
/*! Bundled license information:

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
