var cp=r=>r/2**32|0,fp=r=>r>>>0;function $f(r,e,t,n){let s=cp(t),o=fp(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Zs(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Js=r=>r?`"${r}" `:"";function nr(r,e=""){if(typeof r!="number")throw new TypeError(Js(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Js(e)+"expected integer >= 0, got "+r);return r}function zf(r,e=""){if(typeof r!="boolean")throw new TypeError(Js(e)+"expected boolean, got type="+typeof r);return r}function _t(r,e,t=""){if(Zs(r)&&(e===void 0||r.length===e))return r;e!==void 0&&nr(
e,"length");let n=Zs(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Js(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Ra(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Wf(r,e){_t(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Qs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function _a(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Vf=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",lp=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function je(r){if(_t(r),Vf)return r.toHex();
let e=[],t="";for(let n of r)e.push(lp[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Kf(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Ie(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Vf)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Kf(r.charCodeAt(o)),a=Kf(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Et(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];_t(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Ba(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function up(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function La(r,e){return up((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function yn(r=32){nr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var Ia=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ts=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){nr(e,"blockLen"),nr(t,"outputLen"),nr(n,"padOffset"),zf(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=_a(this.buffer)}update(e){Ra(this),_t(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=_a(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Ra(this),Wf(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),$f(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Ca(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Ha=Ca(new Uint32Array(8),Math.sqrt,-1516613119);var Na=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Gf=Ca(new Int32Array(64),Math.cbrt,-366505483),eo=new Int32Array(new ArrayBuffer(64)),Ua=!1;function Zf(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var hp=new Int32Array(8);function Jf(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+Gf[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+Gf[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function dp(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Jf(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Zf(i,a,o[a>>>2]);return i}function pp(r,e,t,n){let s=!Ua,o=s?eo:new Int32Array(16),i=s?hp:new Int32Array(8);s&&(Ua=!0);try{return dp(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ua=!1)}}function mp(r,e){let t=r.outputLen;return Ba(r,119,(n,s)=>pp(n,s,e,t))}var Da=class extends ts{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)eo[n]=e.getInt32(t,!1);Jf(this.S,eo)}roundClean(){for(let e=0;e<16;e++)eo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Fa=class extends Da{constructor(){super(
32,Ha)}};var Xf=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),to=new Uint32Array(16),ro=new Uint32Array(16),gp=new Int32Array(16),Pa=!1;function Qf(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,b=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let O=k&15;if(k>=16){let A=e[O+1&15],I=t[O+1&
15],C=e[O+14&15],V=t[O+14&15],J=A>>>1^I<<31^A>>>8^I<<24^A>>>7,re=A<<31^I>>>1^A<<24^I>>>8^A<<25^I>>>7,te=C>>>19^V<<13^C<<3^V>>>29^C>>>6,be=C<<13^V>>>19^C>>>29^V<<3^C<<26^V>>>6,Be=t[O+9&15]+t[O]+(re>>>0)+
(be>>>0);e[O]=e[O+9&15]+e[O]+J+te+(Be/2**32|0),t[O]=Be}let v=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,U=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,H=(y>>>0)+Xf[2*k+1]+t[O]+((p^h&(m^p))>>>0)+(U>>>0),X=b+Xf[2*k]+
e[O]+(g^u&(d^g))+v,K=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,z=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Y=n&o^a&(n^o),Z=s&i^c&(s^i);b=g,y=p,g=d,p=m,d=u,m=h;let $=(l>>>0)+H;u=f+X+($/2**32|0)|0,h=$|0,f=a,l=c,a=o,
c=i,o=n,i=s;let W=H+(z>>>0)+(Z>>>0);n=X+K+Y+(W/2**32|0)|0,s=W|0}let x=(r[1]>>>0)+(s>>>0);r[0]+=n+(x/2**32|0),r[1]=x,x=(r[3]>>>0)+(i>>>0),r[2]+=o+(x/2**32|0),r[3]=x,x=(r[5]>>>0)+(c>>>0),r[4]+=a+(x/2**32|
0),r[5]=x,x=(r[7]>>>0)+(l>>>0),r[6]+=f+(x/2**32|0),r[7]=x,x=(r[9]>>>0)+(h>>>0),r[8]+=u+(x/2**32|0),r[9]=x,x=(r[11]>>>0)+(m>>>0),r[10]+=d+(x/2**32|0),r[11]=x,x=(r[13]>>>0)+(p>>>0),r[12]+=g+(x/2**32|0),
r[13]=x,x=(r[15]>>>0)+(y>>>0),r[14]+=b+(x/2**32|0),r[15]=x}function Yf(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;return n}
function wp(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=Yf(r,e,f+l*8),i[l]=Yf(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),Qf(s,o,i)}let c=new Uint8Array(n);for(let f=0;f<
n;f+=4)Zf(c,f,s[f>>>2]);return c}function yp(r,e,t,n){let s=!Pa,o=s?gp:new Int32Array(16),i=s?to:new Uint32Array(16),a=s?ro:new Uint32Array(16);s&&(Pa=!0);try{return wp(r,e,t,n,o,i,a)}finally{Qs(o,i,a),
s&&(Pa=!1)}}function xp(r,e){let t=r.outputLen;return Ba(r,239,(n,s)=>yp(n,s,e,t))}var ja=class extends ts{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)to[n]=e.getUint32(t),ro[n]=e.getUint32(t+4);Qf(this.S,to,ro)}roundClean(){Qs(to,ro)}destroy(){
this.destroyed=!0,Qs(this.buffer,this.S)}},qa=class extends ja{constructor(){super(64,Na)}};var no=mp(La(()=>new Fa,Ia(1)),Ha);var $a=xp(La(()=>new qa,Ia(3)),Na);var Re=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function w(r,e){if(!r)throw new Re(e)}var so=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),el=Float64Array.from({length:128},(r,e)=>so.includes(e)?so.indexOf(e):Number.NaN),bp=54e4,Bt=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,w(this.items<=bp+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return w(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(so[s>>4],so[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return w((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Re("Malformed")}},rs=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
el[e.charCodeAt(n)]+el[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function ue(r,e){let t=new rs;return r.write(t,e),t.finish()}function Xe(r,e){let t=new Bt(e),n=r.read(t);return w(t.left===0,"Malformed"),n}function tl(r,e){let t=new Bt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);w(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function rl(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var ot=rl(1),B=rl(4),N={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function gt(...r){
return{read(e){let t=r[e.number(1)];return w(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var qe=gt(
!1,!0),Ye={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},vp=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),kp=new TextEncoder;function br(r){return kp.encode(r)}
var Te={read(r){try{return vp.decode(r.take(r.length()))}catch{throw new Re("Malformed")}},write:(r,e)=>Ye.write(r,br(e))};function xn(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>qe.read(e)?r.read(e):null,write(e,t){qe.write(e,t!==null),t!==null&&r.write(e,t)}}}function _(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function pe(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function nl(r,e){let t=_(pe(Te,r),e),n=([s])=>je(ue(Te,s));return{read(s){let o=t.read(s),i=o.map(n);return w(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function T(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function oo(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function io(r,e){let[t,n]=[gt(0,1,2),P(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function ao(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var Dt={value:gt()};function ge(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:T(s)})),t=gt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var bn=3,vr=1,sl=2,it=3,kr=1,ns=4,E=xn(32),R=xn(32),$e=xn(64),Ze=xn(16),at="00".repeat(32);function he(r){return T({value:r,signature:$e})}var Ka=gt("Member","Moderator","Owner"),za=gt("SinceJoin","Fu\
ll"),fo=T({name:Te,home:P(R)}),Wa=ge({Salt:{value:Ze},Hash:{value:E}}),co=T({position:N,cover:Wa}),Va=xn(16),Ep=ge({Homeless:{},Home:{home:R},Demoted:{home:P(R),demoted:N},Named:{home:P(R),demoted:P(N),
naming:co},Keyed:{home:P(R),demoted:P(N),naming:P(co),recovery:Va,number:B}}),Er=ao(T({role:Ka,joined:N,joined_at:B,floor:N,name:Te,end:Ep}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),ol=T({expires:B,uses:P(B)}),Sp=T({maker:R,position:N,use:ge({Link:{},Offer:{},Gated:{gate:T({is_paused:qe,per_minute:P(
B)})}})}),lo=ao(T({expires:B,end:io(B,Sp)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),Ga=T({user:R,time:B}),Ap=T({read_only:qe,slow_s:B,no_circles:qe,guarded:qe,heir:P(R),closed:qe}),Xa={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},uo=ao(
T({name:Te,topic:Te,full_since:P(N),retention_s:P(B),keys_open:qe,keys:nl(Ye,128),end:io(N,io(Ga,T({losses:_(N,1024),namings:pe(P(co),P(co)),rules:Ap})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?vr:e[1]===void 0?sl:it,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??Xa}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>sl?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>vr?a:void 0]}}),Kr=T({settings:E,roster:E,members:N,bans:E,invites:E}),ss=ge({Settings:{value:E},Roster:{root:E,members:N},Bans:{
value:E},Invites:{value:E}});function os(r){return ge({Empty:{},Leaf:{key:R,value:r},Branch:{},Pruned:{value:E}})}var vn=T({version:ot,owner:R,server:R,salt:Ze}),kn=T({version:ot,group:E,previous:E,tenure:B,server:R}),ho=T({order:he(kn),key:R}),En=T({version:ot,group:E,previous:E,owner:R}),Op=T({shared:B,records:Ye,
owner:R,owner_key:R,has_standing_order:qe}),Ya=T({version:ot,group:E,after:E,server:R,overrules:P(Op)}),Za=T({version:ot,group:E,previous:E,tenure:B,server:R,key:R,number:B,copied:B,order:P(he(Ya)),entrustment:P(
$e)}),Mp=ge({StandingOrder:{value:qe},Standby:{value:P(R)},OwnerKey:{value:R}}),zr=T({version:ot,group:E,previous:E,change:Mp}),Lt=ge({Genesis:{charter:he(vn),key:R,signature:$e},Handoff:{succession:he(
ho),release:$e},Owner:{change:he(En),witness:$e},Loss:{value:Za,signature:$e},Amendment:{amendment:he(zr),consent:P($e),witness:$e}}),ze=T({server:R,addresses:_(Te,8)}),po=T({hint:ze,serial:N,name:Te,
web:P(Te)}),il=ge({Card:{value:he(po)},Hint:{value:ze}}),zt=T({skipped:B,records:_(Lt),card:P(he(po))});var Ft=T({recovery:R,appointment:$e,number:B,key:R,signature:$e}),al=ge({First:{},Appointing:{value:Va},Certified:{value:Ft}}),Ja=ge({First:{value:E},Group:{id:E,hints:_(ze)},Handle:{value:Te}}),Qa=T(
{number:P(B),bytes:Ye}),ec=T({user:R,certificate:Ft,notes:_(Qa),groups:_(E)}),mo=T({home:R,vault:ec}),go=T({home:R,recovery:R}),wo=T({user:R,home:R,handle:Te});var Tp=ge({ReadOnly:{value:qe},SlowS:{value:B},NoCircles:{value:qe},Guarded:{value:qe},Heir:{value:P(R)},Closed:{value:qe}}),Rp=ge({Name:{value:Te},Topic:{value:Te},History:{value:za},RetentionS:{value:P(
B)},KeysOpen:{value:qe},Key:{name:Te,value:P(Ye)},Rule:{value:Tp}}),yo=ge({Message:{content_type:Te,body:Ye},Create:{name:Te,history:za,profile:fo},Join:{invite:R,proof:$e,profile:fo},Add:{user:R},Leave:{},
Kick:{user:R},Ban:{user:R},Unban:{user:R},SetRole:{user:R,role:Ka},SetProfile:{value:fo},Set:{value:Rp},Invite:{key:R,terms:ol},Revoke:{key:R},Retract:{position:N,salt_hash:E},Purge:{ranges:_(T({start:N,
end:N}))},PassOwnership:{user:R,record:P(he(En))},Removal:{user:R},Expire:{before:N,retention_s:B},Seal:{position:N,previous:E,server:R},HandoffAborted:{server:R},Upgrade:{},Offer:{user:R},Accept:{},Decline:{},
Close:{value:Ga},Home:{home:R,contacts:_(il,4)},SetName:{value:Te},SetHome:{value:P(R)},Loss:{tenure:B,first_lost:N,owner:P(T({user:R,is_admitted:qe}))},Certify:{user:R,certificate:Ft},PauseInvite:{key:R,
is_paused:qe},RateInvite:{key:R,per_minute:P(B)},Standby:{value:P(ze)}}),cl=T({turn:P(B),covers:_(P(Wa),2),signer:al}),is={turn:null,covers:[],signer:{kind:"First"}},fl=T({version:ot,author:R,salt:Ze,
deadline:B,content:yo}),tc={read(r){let e=fl.read(r);return{...e,annex:e.version<it?is:cl.read(r)}},write(r,e){fl.write(r,e),e.version>=it&&cl.write(r,e.annex)}},Wr=oo(tc,T({signature:$e})),It=T({stream:E,
entry:Wr}),_p=gt("Message","Purge","State","Seal"),ll=ge({Full:{time:B,entry:Wr,changes:_(ss)},Withheld:{time:B,author:E,entry:E,purge:N},Stripped:{time:B,entry:Wr,changes:_(ss),purge:N}}),sr=T({stream:E,
position:N,previous:E,tree:E,tenure:B,time:B,class:_p,messages:N,state:E,author:E,entry:E}),Sn=T({stream:E,position:N,id:E}),ul=T({position:N,previous:E,peaks:_(E),roots:Kr,messages:N,tenure:B,time:B});var hl=gt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),Bp={read(r){let e=hl.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:B.read(r)}:e},write(r,e){hl.write(r,Sr(e)),typeof e!="string"&&B.write(r,e.value)}};function Sr(r){return typeof r=="string"?r:r.
kind}function bo(r){return nc(r,"WrongTurn")}function nc(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Lp=T({circle:E,name:Te,maker:R,expires:B}),Ip=ge(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:B},TargetBehind:{value:B}}),Cp=ge({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:ot},NoRoom:{},Clocks:{value:Ip}}),sc=ge({Committed:{
value:sr},Joined:{},Refused:{value:Bp},Handoff:{value:Cp},Pages:{value:E},Offers:{value:_(Lp,256)},Homes:{homes:_(ze,3),last:E},Attempt:{value:N},Seal:{value:P(Wr)},Among:{index:B,siblings:_(E,11)},Returns:{
value:_(pe(E,N),2048)},Own:{value:_(pe(N,E),1024)}}),Vr=T({group:E,tenure:B,time:B,request:P(E),heads:_(Sn,2048),verdicts:_(sc,258)}),rc=T({opening:ul,slots:Ye,closing:_(E)}),oc=T({positions:T({start:N,
end:N}),subtrees:_(E,106),last:ge({Id:{value:E},Header:{value:sr}}),changes:_(ss,4)}),Hp=T({span:rc,skips:Ye,purges:_(rc)}),Gr=2048,xo=524288,Np=T({head:P(T({header:sr,peaks:_(E),roots:Kr})),settings:uo,
membership:_(os(Er),xo),seal:P(rc),known:P(T({header:sr,peaks:_(E),closing:_(E)})),page:P(Hp),warrants:_(Wr)}),Up=ge({Roster:{value:_(os(Er),xo)},Bans:{value:_(os(N),xo)},Invites:{value:_(os(lo),xo)}}),
Pp=ge({Slots:{value:Ye},Skip:{value:oc}}),Dp=ge({Busy:{retry_after_ms:B},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:Te},Stopped:{},Full:{}}),vo=T({server:R,
nonce:Ze}),Fp=ge({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:vo},CutOff:{}}),or=he(Vr),dl=ge({Chain:{value:zt},Verdicts:{value:or},Snapshot:{statement:or,streams:_(Np,Gr)},Listing:{statement:or,header:sr,
roots:Kr,through:E,rows:Up},Tail:{statement:or,steps:_(Pp,16384),warrants:_(Wr)},Renew:{},Done:{},Problem:{value:Dp},Status:{value:Fp},Offers:{},Attested:{value:he(vo)},Parcel:Dt,Vouch:Dt,Branches:Dt,
Vault:{value:ec}}),jp=T({header:sr,peaks:_(E),start:N,before:_(E),ids:_(E,4096),closing:_(E)}),Ar=ge({Fork:{group:E,records:_(Lt),first:or,second:or},BeyondSeal:{group:E,records:_(Lt),statement:or,seal:It},
Branches:{group:E,records:_(Lt),first:Lt,second:Lt},OtherPast:{group:E,records:_(Lt),first:or,second:or,past:jp}});var ko=T({user:R,home:R,group:E,known:B,tenure:B,last:P(E),hints:_(ze),certificate:P(Ft)}),ac=T({user:R,home:R,handle:Te,certificate:P(Ft)}),Eo=T({group:E,tenure:B,record:P(E),nonce:Ze,entries:_(It),home:P(
ze),sealed:P(T({from:R,parcel:T({salt:Ze,bytes:Ye})}))}),qp=ge({From:{start:N,count:B},Before:{end:N,count:B},MessagesFrom:{start:N,end:N,count:B},MessagesBefore:{start:N,end:N,count:B}}),ic=T({stream:E,
known:P(N),window:qp}),$p=gt("Full","Messages","Heads"),Kp=gt("Roster","Bans","Invites"),zp=ge({Open:{joins:_(It),wants:_(ic),tail:P($p),home:P(ze)},Read:{value:ic},List:{stream:E,map:Kp,from:E,rows:B},
HandOff:{order:he(kn),target:ze,attempt:P(N)},Heads:{},Offers:{after:E},Homes:{},Seal:{stream:E,tenure:B},Own:{stream:E,from:N},Members:{want:ic,users:_(R)}}),So=T({group:E,tenure:B,record:P(E),user:R,
via:P(R),nonce:Ze,expires:B,operation:zp,certificate:P(Ft)}),Wp=ge({Submit:{value:Eo},Ask:{ask:he(So),secret:Ze}}),pl=ge({Chain:{group:E,known:B,last:P(E)},Lookup:{value:he(ko)},Submit:{value:Eo},Ask:{
value:he(So)},Register:{value:he(ac)},Found:{value:he(vn)},Witness:{group:E,chain:zt,statement:P(he(Vr))},ViaHome:{lookup:he(ko),request:Wp,time_left_ms:B,chain:P(zt)},Attest:{value:Ze},Reached:{value:he(
vo)},Endorse:{value:he(T({server:R,group:E,chain:zt}))},Mandate:Dt,Deliver:Dt,Tell:Dt,Vouch:Dt,Declare:Dt,Reopen:Dt,Amend:{value:he(zr)},Certify:{group:E,tenure:B,user:R,certificate:Ft},Deposit:{value:he(
mo)},Recall:{value:he(go)},Unregister:{value:he(wo)}});var Ao=1,Oo=16,ml=T({witness:R,time:B,root:E}),Vp=T({witness:R,time:B,record:E,path:_(E,14),signature:$e}),gl=T({witnesses:_(R,Oo),held:P(pe(B,N))}),wl=T({vouches:_(Vp,Oo),chain:P(zt)});var An=globalThis.process?.getBuiltinModule?.("node:crypto");var as=new rs;function Q(r,e){return t=>(as.clear(),as.number(1,r),e.write(as,t),An?.hash?.("sha256",as.finish())??je(no(as.finish())))}var cs=pe(E,E),S={entry:Q(1,oo(T({group:E,stream:E}),tc)),signedEntry:Q(
2,pe(E,$e)),salt:Q(3,Ze),author:Q(4,cs),commit:Q(5,sr),treeNode:Q(6,cs),treeRoot:Q(7,cs),mapPath:Q(8,R),mapLeaf:r=>Q(9,pe(R,r)),mapBranch:Q(10,cs),settings:Q(11,uo),state:Q(12,Kr),circle:Q(13,E),admission:Q(
14,T({group:E,stream:E,user:R})),record:Q(15,Lt),charter:Q(16,vn),founding:Q(17,pe(he(vn),R)),order:Q(18,kn),succession:Q(19,ho),release:Q(20,he(ho)),ownerChange:Q(21,En),card:Q(22,po),statement:Gp,flatStatement:Q(
23,Vr),ask:Q(24,So),submit:Q(25,Eo),parcelKey:Q(31,T({use:Te,shared:E,receiver:R,salt:Ze})),lookup:Q(26,ko),registration:Q(27,ac),link:Q(28,Ye),witness:Q(30,he(En)),nonce:Q(32,Ze),pages:Q(33,_(P(T({start:N,
count:N,withheld:_(pe(N,N)),skipped:_(pe(N,N))})))),head:Q(80,Sn),heads:Q(81,T({group:E,tenure:B,time:B,request:P(E),root:E,verdicts:_(sc)})),text:Q(82,pe(Ze,Te)),appointment:Q(90,pe(R,R)),certificate:Q(
91,T({user:R,number:B,key:R})),recoverySeed:Q(92,Ze),signingSeed:Q(93,pe(Ze,B)),sealingKey:Q(94,E),deposit:Q(95,mo),recall:Q(96,go),unregistration:Q(97,wo),vouch:Q(50,ml),vouchLeaf:Q(51,E),vouchNode:Q(
52,cs),lossOrder:Q(60,Ya),loss:Q(61,Za),amendment:Q(62,zr),consent:Q(63,he(zr)),entrustment:Q(65,kn),amendmentWitness:Q(64,pe(he(zr),P($e)))};function cc(r){let e=[r.map(S.head)];for(let t=e[0]??[];t.
length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[S.treeNode([n,o[s+1]??at])]);return e}function Gp(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return S.heads({...r,root:cc(e).at(-1)?.[0]??
at});if(!n||s?.kind!=="Among")return S.flatStatement(r);let o=(i,a,c)=>S.treeNode(s.index>>>c&1?[a,i]:[i,a]);return S.heads({...r,root:s.siblings.reduce(o,S.head(n)),verdicts:t.slice(0,-1)})}function Mo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var To=r=>r?`"${r}" `:"";function fc(r,e=""){if(typeof r!=
"boolean")throw new TypeError(To(e)+"expected boolean, got type="+typeof r);return r}function Ro(r,e=""){if(typeof r!="number")throw new TypeError(To(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(To(e)+"expected integer >= 0, got "+r);return r}function ct(r,e,t=""){if(Mo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Ro(e,"length");let n=Mo(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=To(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function fs(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function ls(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var Wt=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function rt(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Xp(r){for(let e=0;e<r.length;e++)r[e]=rt(r[e]);return r}var us=Wt?r=>r:Xp;function Or(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function _o(r,e){if(r=ct(r),e=ct(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function hs(r,e,t=0){for(let n=t;n<r.length;n++)if(Mo(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Yp(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Bo=(r,e)=>{function t(n,...s){if(ct(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];ct(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=hc(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||hs(s,!1,i),r.withAAD&&s[i]!==void 0&&ct(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");ct(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Yp(f),ct(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(ct(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function lc(r,e,t=!0){if(Ro(
r,"expectedLength"),fc(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(ct(e,r,"output"),t&&!uc(e))throw new Error("invalid output, must be aligned");return e}function uc(r){return r.byteOffset%4===0}function hc(r){ct(r);let e=new Uint8Array(r.length);return e.set(r),e}var Lo=16,Zp=512,Jp=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),se=new Int32Array(1024),oe=new Int32Array(1024),
ie=new Int32Array(1024),ae=new Int32Array(1024),fe=new Int32Array(4),St=new Uint8Array(Lo),Mr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Tr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function Qp(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],b=t[m],y=n[m];for(let x=1;x<d;x++){let k=h+x,O=m+x;r[O]=g^r[k],e[O]=p^e[k],t[O]=b^t[k],n[O]=y^n[k]}}}}function ds(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let x=h;h=u,u=l,l=f^x<<31^x<<30^x<<25,f=x^x>>>1^x>>>2^x>>>7}let g=m>>>24,p=(m>>>16&255)+256,b=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[b]^r[y],l^=e[g]^e[p]^e[b]^e[y],u^=t[g]^t[p]^t[b]^t[y],h^=n[g]^n[p]^n[b]^n[y]}else for(let g=0;g<4;g++){let p=Jp[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let b=m>>>
4&15,y=(m&15)+16;f^=r[b]^r[y],l^=e[b]^e[y],u^=t[b]^t[y],h^=n[b]^n[y],m>>>=8}}fe[0]=f,fe[1]=l,fe[2]=u,fe[3]=h}function yl(r,e,t){let n=fe[0],s=fe[1],o=fe[2],i=fe[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=se[c]^se[f]^se[l]^se[u],d=oe[c]^oe[f]^oe[l]^oe[u],m=ie[c]^ie[f]^ie[l]^ie[u],g=ae[c]^ae[f]^ae[l]^ae[u],p=g;g=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^
ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^se[c]^se[f]^se[l]^se[u],s=d^oe[c]^oe[f]^oe[l]^oe[u],o=m^ie[c]^ie[f]^ie[l]^ie[u],i=g^ae[c]^ae[f]^ae[l]^ae[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=se[c]^se[f]^se[l]^se[u],d=oe[c]^oe[f]^oe[l]^oe[u],m=ie[c]^ie[f]^ie[l]^ie[u],g=ae[c]^ae[f]^ae[l]^ae[u],p=g;
g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],
m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^se[c]^se[f]^se[l]^se[u],s=d^oe[c]^oe[f]^oe[l]^oe[u],o=m^ie[c]^ie[f]^ie[l]^ie[u],i=g^ae[c]^ae[f]^ae[l]^ae[u]}fe[0]=n,fe[1]=s,fe[2]=o,fe[3]=
i}function xl(r,e,t,n,s){fe[0]=0,fe[1]=0,fe[2]=0,fe[3]=0;let o=s>Zp;return Qp(se,oe,ie,ae,o?4:2,o?8:4,r,e,t,n),o?1024:32}function dc(r,e,t){let n=e.length,s=n-n%Lo;if(s>0)if(r===1024)yl(e,s,t);else for(let o=0;o<s;o+=Lo)t?ds(se,oe,ie,ae,!1,fe[0]^Tr(e,o+12),fe[1]^Tr(e,o+8),fe[2]^Tr(e,o+4),fe[3]^Tr(e,o)):ds(se,oe,ie,ae,!1,
fe[0]^Mr(e,o),fe[1]^Mr(e,o+4),fe[2]^Mr(e,o+8),fe[3]^Mr(e,o+12));if(s<n){St.fill(0),St.set(e.subarray(s));try{r===1024?yl(St,Lo,t):t?ds(se,oe,ie,ae,!1,fe[0]^Tr(St,12),fe[1]^Tr(St,8),fe[2]^Tr(St,4),fe[3]^
Tr(St,0)):ds(se,oe,ie,ae,!1,fe[0]^Mr(St,0),fe[1]^Mr(St,4),fe[2]^Mr(St,8),fe[3]^Mr(St,12))}finally{St.fill(0)}}}function pc(r,e,t,n,s){ds(se,oe,ie,ae,r===1024,fe[0]^e,fe[1]^t,fe[2]^n,fe[3]^s)}function bl(){
return fe}function vl(r){fe.fill(0),St.fill(0),se.fill(0,0,r),oe.fill(0,0,r),ie.fill(0,0,r),ae.fill(0,0,r)}var mc=16;var rm=283;function Tl(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function gc(r){return r<<1^rm&-(r>>7)}function kl(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=gc(r);return t}var de=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=gc(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return ls(r),e})();var nm=r=>r<<24|r>>>8,sm=r=>r<<8|r>>>24,Co=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=de[t],s=kl(n,3)<<24|n<<16|n<<8|kl(n,2);for(let o=0;o<r;o++)s=sm(s);e[t]=s}return e},D=Co(0),j=Co(1),
q=Co(2),F=Co(3);var om=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=gc(t))r[e]=t;return r})(),L=new Int32Array(60),ee=new Int32Array(4),ps=new Int32Array(1024),On=new Uint8Array(mc),Mn=new Uint8Array(mc),
ir=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,ht=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},El=r=>de[r&255]|de[r>>>8&255]<<8|de[r>>>16&255]<<16|de[r>>>24]<<24;function Sl(r,e){ct(r,void 0,
"aes key"),Tl(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=ir(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=El(nm(i))^om[o/n-1]:n>6&&(o&7)===4&&(i=El(i)),e[o]=e[o-n]^i}return s}function Tn(r,e,t,n,s){let o=s-4;r^=L[0],e^=L[1],t^=L[2],n^=L[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^L[l],a=D[e&255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>
24]^L[l+1],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^L[l+2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^L[l+3],r=D[i&255]^j[a>>>8&255]^q[c>>>16&255]^F[f>>>24]^L[l+4],e=D[a&255]^j[c>>>8&255]^
q[f>>>16&255]^F[i>>>24]^L[l+5],t=D[c&255]^j[f>>>8&255]^q[i>>>16&255]^F[a>>>24]^L[l+6],n=D[f&255]^j[i>>>8&255]^q[a>>>16&255]^F[c>>>24]^L[l+7];i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^L[o-4],a=D[e&
255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>24]^L[o-3],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^L[o-2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^L[o-1],ee[0]=(de[i&255]|de[a>>>8&255]<<8|de[c>>>
16&255]<<16|de[f>>>24]<<24)^L[o],ee[1]=(de[a&255]|de[c>>>8&255]<<8|de[f>>>16&255]<<16|de[i>>>24]<<24)^L[o+1],ee[2]=(de[c&255]|de[f>>>8&255]<<8|de[i>>>16&255]<<16|de[a>>>24]<<24)^L[o+2],ee[3]=(de[f&255]|
de[i>>>8&255]<<8|de[a>>>16&255]<<16|de[c>>>24]<<24)^L[o+3]}function im(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=L[h],m=L[h+1],g=L[h+2],p=L[h+3],b=L[h+4],y=L[h+5],x=L[h+6],k=L[h+7],O=L[h+8],v=L[h+9],U=L[h+10],H=L[h+11],X=L[h+12],K=L[h+13],z=L[h+14],Y=L[h+15],Z=L[h+16],
$=L[h+17],W=L[h+18],A=L[h+19],I=L[h+20],C=L[h+21],V=L[h+22],J=L[h+23],re=L[h+24],te=L[h+25],be=L[h+26],Be=L[h+27],Ke=L[h+28],Le=L[h+29],Fe=L[h+30],tt=L[h+31],Ge=L[12],kt=L[13],rr=L[14],xr=L[15],qr=L[16],
hn=L[17],dn=L[18],pn=L[19],mn=L[20],gn=L[21],wn=L[22],Ma=L[23],Ta=L[24],Gs=L[25],Xs=L[26],Ys=L[27];for(;l<u;l+=4,o++){let $r=r^(a?D[o^i]:F[o^i]),ye=e^D[$r&255],xe=t^F[$r>>>24],Oe=n^q[$r>>>16&255],Me=s^
j[$r>>>8&255],ve=0,ke=0,Ee=0,Se=0;h>12&&(ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^Ge,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^kt,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>
24]^rr,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^xr,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^qr,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^hn,Oe=D[Ee&255]^j[Se>>>8&255]^
q[ve>>>16&255]^F[ke>>>24]^dn,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^pn,h>20&&(ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^mn,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^
gn,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^wn,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^Ma,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^Ta,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>
16&255]^F[ve>>>24]^Gs,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^Xs,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^Ys)),ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^d,ke=D[xe&255]^
j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^m,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^g,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^p,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>
24]^b,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^y,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^x,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^k,ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>
16&255]^F[Me>>>24]^O,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^v,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^U,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^H,ye=D[ve&255]^j[ke>>>
8&255]^q[Ee>>>16&255]^F[Se>>>24]^X,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^K,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^z,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^Y,
ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^Z,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^$,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^W,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&
255]^F[Oe>>>24]^A,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^I,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^C,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^V,Me=D[Se&255]^j[ve>>>
8&255]^q[ke>>>16&255]^F[Ee>>>24]^J,ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^re,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^te,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^
be,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^Be,f[l]=c[l]^(de[ve&255]|de[ke>>>8&255]<<8|de[Ee>>>16&255]<<16|de[Se>>>24]<<24)^Ke,f[l+1]=c[l+1]^(de[ke&255]|de[Ee>>>8&255]<<8|de[Se>>>16&255]<<
16|de[ve>>>24]<<24)^Le,f[l+2]=c[l+2]^(de[Ee&255]|de[Se>>>8&255]<<8|de[ve>>>16&255]<<16|de[ke>>>24]<<24)^Fe,f[l+3]=c[l+3]^(de[Se&255]|de[ve>>>8&255]<<8|de[ke>>>16&255]<<16|de[Ee>>>24]<<24)^tt}}function Al(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:rt(i))>>>0;if(f<=8){for(let $=0;$<f;$+=4)if(e?n=l:i=rt(l),Tn(n,s,o,i,r),c[$]=a[$]^ee[0],c[$+1]=a[$+1]^ee[1],c[$+2]=a[$+2]^ee[2],c[$+3]=a[$+3]^ee[3],l=l+1>>>0,!t&&!e&&l===0){let W=rt(o)+1>>>
0;if(o=rt(W),W===0){let A=rt(s)+1>>>0;s=rt(A),A===0&&(n=rt(rt(n)+1>>>0))}}e?n=l:i=rt(l),ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i;return}let u=L[0],h=L[1],d=L[2],m=L[3],g=L[4],p=L[5],b=L[6],y=L[7],x=L[8],k=L[9],
O=L[10],v=L[11],U=r-32,H=e?u&255:m>>>24,X,K,z,Y;if(e){let $=s^h,W=o^d,A=i^m;X=j[$>>>8&255]^q[W>>>16&255]^F[A>>>24]^g,K=D[$&255]^j[W>>>8&255]^q[A>>>16&255]^p,z=D[W&255]^j[A>>>8&255]^F[$>>>24]^b,Y=D[A&255]^
q[$>>>16&255]^F[W>>>24]^y}else{let $=n^u,W=s^h,A=o^d;X=D[$&255]^j[W>>>8&255]^q[A>>>16&255]^g,K=D[W&255]^j[A>>>8&255]^F[$>>>24]^p,z=D[A&255]^q[$>>>16&255]^F[W>>>24]^b,Y=j[$>>>8&255]^q[W>>>16&255]^F[A>>>
24]^y}let Z=0;for(;Z<f;){let $=l&255,W=256-$<<2,A=Z+W<f?Z+W:f,I,C,V;if(e){let Le=l^u;I=K^F[Le>>>24],C=z^q[Le>>>16&255],V=Y^j[Le>>>8&255]}else{let Le=rt(l)^m;I=K^q[Le>>>16&255],C=z^j[Le>>>8&255],V=Y^D[Le&
255]}let J=j[I>>>8&255]^q[C>>>16&255]^F[V>>>24]^x,re=D[I&255]^j[C>>>8&255]^q[V>>>16&255]^k,te=D[C&255]^j[V>>>8&255]^F[I>>>24]^O,be=D[V&255]^q[I>>>16&255]^F[C>>>24]^v;im(X,J,re,te,be,$,H,e,a,c,Z,A,U);let Be=A-
Z>>>2,Ke=l+Be>>>0;if(!t&&!e&&Ke<l){let Le=rt(o)+1>>>0;if(o=rt(Le),Le===0){let kt=rt(s)+1>>>0;s=rt(kt),kt===0&&(n=rt(rt(n)+1>>>0))}let Fe=n^u,tt=s^h,Ge=o^d;X=D[Fe&255]^j[tt>>>8&255]^q[Ge>>>16&255]^g,K=
D[tt&255]^j[Ge>>>8&255]^F[Fe>>>24]^p,z=D[Ge&255]^q[Fe>>>16&255]^F[tt>>>24]^b,Y=j[Fe>>>8&255]^q[tt>>>16&255]^F[Ge>>>24]^y}l=Ke,Z=A}e?n=l:i=rt(l),ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i}var Ol=1073741824;function Ml(r,e,t,n,s,o,i,a,c){
let f=a.length,l=f-f%mc;if(l>0)if(Wt&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>Ol?Ol:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(c.buffer,c.byteOffset+
u,d);Al(r,e,t,n,s,o,i,m,g,d),n=ee[0],s=ee[1],o=ee[2],i=ee[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)ps[m]=ir(a,g);Al(r,e,t,n,s,o,i,ps,ps,d),n=ee[0],
s=ee[1],o=ee[2],i=ee[3];for(let m=0,g=u;m<d;m++,g+=4)ht(c,g,ps[m]);u+=h}}finally{ps.fill(0)}if(l<f){Tn(n,s,o,i,r);try{ht(On,0,ee[0]),ht(On,4,ee[1]),ht(On,8,ee[2]),ht(On,12,ee[3]);for(let u=l,h=0;u<f;u++,
h++)c[u]=a[u]^On[h]}finally{On.fill(0)}}ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i}function am(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?pc(r,c,f,i,a):pc(r,i,a,c,f)}var Io=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},Rl=Bo({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){hs(s,!0);let o=16,i=Io("AAD",0,2**36),a=Io("plaintext",0,2**36),c=Io("nonce",12,12),f=Io("ciphertext",16,2**36+16);ct(e,void 0,"aes key"),Tl(e),c(t.length),n!==void 0&&
i(n.length);let l=ir(t,0),u=ir(t,4),h=ir(t,8);function d(){let g=Sl(e,L),p=new Uint8Array(e.length);try{Tn(0,l,u,h,g);let b=ee[0],y=ee[1];Tn(1,l,u,h,g);let x=ee[0],k=ee[1],O=-(b&1),v=b>>>1|y<<31,U=y>>>
1|x<<31,H=x>>>1|k<<31,X=k>>>1^3774873600&O;for(let K=0,z=2;K<p.length;K+=8,z++)Tn(z,l,u,h,g),ht(p,K,ee[0]),ht(p,K+4,ee[1]);return Sl(p,L),{tw:g,h0:X,h1:H,h2:U,h3:v}}finally{p.fill(0)}}function m(g,p,b,y,x,k){
let O=n?n.length:0,v=xl(p,b,y,x,k.length+O);try{n&&O&&dc(v,n,!0),k.length&&dc(v,k,!0),am(v,O,k.length,!0);let U=bl();Tn(U[3]^l,U[2]^u,U[1]^h,U[0]&2147483647,g)}finally{vl(v)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:b,h0:y,h1:x,h2:k,h3:O}=d(),v=new Uint8Array(p+o);m(b,y,x,k,O,g);let U=ee[0],H=ee[1],X=ee[2],K=ee[3];return ht(v,p,U),ht(v,p+4,H),ht(v,p+8,X),ht(v,p+12,K),Ml(b,!0,!0,U,H,X,K|2147483648,
g,v.subarray(0,p)),v}finally{L.fill(0),ee.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),b=g.subarray(-o);try{let{tw:y,h0:x,h1:k,h2:O,h3:v}=d(),U=new Uint8Array(p.length);if(Ml(y,!0,!0,ir(b,0),
ir(b,4),ir(b,8),ir(b,12)|2147483648,p,U),m(y,x,k,O,v,U),ht(Mn,0,ee[0]),ht(Mn,4,ee[1]),ht(Mn,8,ee[2]),ht(Mn,12,ee[3]),!_o(b,Mn))throw ls(U),new Error("invalid polyval tag");return U}finally{L.fill(0),ee.
fill(0),Mn.fill(0)}}}});function No(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var Je=(r,e,t)=>_t(r,e,t),Rn=nr;function Rr(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var _l=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function _e(r,e){let t=r;if(_l(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(_l(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Xr(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Ll=je,wc=(...r)=>Et(...r),Il=r=>Ie(r),ms=Zs,gs=r=>yn(r),Ho=BigInt(0),Bl=BigInt(1),cm=r=>r?`"${r}" `:
"";function Ct(r,e=""){if(typeof r!="boolean")throw new TypeError(cm(e)+"expected boolean, got type="+typeof r);return r}function fm(r){if(typeof r=="bigint"){if(!_r(r))throw new RangeError("positive \
bigint expected, got "+r)}else Rn(r);return r}function ws(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Cl(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ho:BigInt("0x"+r)}function Uo(r){return Cl(je(r))}function ar(r){return Cl(je(jt(_t(r)).reverse()))}
function yc(r,e){if(nr(e),e===0)throw new Error("zero output length is invalid");r=fm(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Ie(n.padStart(t,"0"))}
function Po(r,e){return yc(r,e).reverse()}function jt(r){return Uint8Array.from(Je(r))}function _r(r){return typeof r=="bigint"&&Ho<=r}function xc(r,e,t){return _r(r)&&_r(e)&&_r(t)&&e<=r&&r<t}function Yr(r,e,t,n){if(!xc(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function bc(r){if(r<Ho)throw new Error("expected non-negative bigint, got "+r);return r===Ho?0:r.toString(2).length}var Hl=r=>(Rn(r,"n"),(Bl<<BigInt(r))-Bl);function Ht(r,e={},t={},n="object"){Rr(r,n),Rr(e,"fields"),Rr(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
_e(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var nt=BigInt(0),Pe=BigInt(1),Zr=BigInt(2),Pl=BigInt(3),vc=BigInt(4),Dl=BigInt(5),lm=BigInt(7),Fl=BigInt(8),um=BigInt(9),hm=BigInt(15),jl=BigInt(16),dm=BigInt("0x10000000000000000");function Ce(r,e){if(e<=
nt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=nt?t:e+t}function pm(r,e,t){if(t<=Pe)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<nt)throw new Error("invalid exponent, negatives unsupported");if(e===nt)return Pe;if(e===Pe)return r;let n=r%t;if(n<nt&&(n+=t),e<dm){let a=Pe;for(;e>
nt;)e&Pe&&(a=a*n%t),n=n*n%t,e>>=Pe;return a}let s=[];for(;e>nt;)s.push(Number(e&hm)),e>>=vc;let o=new Array(16);o[0]=Pe,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Nt(r,e,t){if(t<=Pe)throw new Error("pow2: expected modulus > 1, got "+t);if(e<nt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >nt;)n*=n,n%=t;return n}function Nl(r,e){if(r===nt)throw new Error("invert: expected non-zero number");if(e<=Pe)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ce(r,e),n=e,s=nt,o=Pe;for(;t!==nt;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==Pe)throw new Error("invert: does not exist");return Ce(s,e)}function kc(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Ec(r,e){if((r&Pe)===nt)throw new Error(e+": expected odd modulus, got "+r)}function ql(r,e){let t=r,
n=(t.ORDER+Pe)/vc,s=t.pow(e,n);return kc(t,s,e),s}function mm(r,e){let t=r,n=(t.ORDER-Dl)/Fl,s=t.mul(e,Zr),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,Zr),o),c=t.mul(i,t.sub(a,t.ONE));return kc(t,c,e),c}
function gm(r){let e=jo(r),t=$l(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+lm)/jl;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),b=f.cmov(l,u,p);return kc(f,b,c),b})}function $l(r){if(r<Pl)throw new Error("sqrt is not defined for small field");Ec(r,"tonelliShanks");let e=r-
Pe,t=0;for(;e%Zr===nt;)e/=Zr,t++;let n=Zr,s=jo(r);for(;ys(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return ql;let o=s.pow(n,e),i=(e+Pe)/Zr;return function(c,f){
let l=c;if(l.is0(f))return f;if(ys(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let b=Pe<<BigInt(u-g-1),y=l.pow(h,b);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function wm(r){return Ec(r,"Fp.sqrt"),r%vc===Pl?ql:r%Fl===Dl?mm:r%jl===um?gm(r):$l(r)}var Kl=(r,e)=>(Ce(r,e)&Pe)===Pe,ym=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function _n(r){if(Rr(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);ws(r.BYTES,"BYTES"),ws(r.BITS,"BITS");for(let e of ym)Xr(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Pe)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Fo(r,e,t=!1){_n(r),No(e,"nums"),Ct(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function ys(r,e){_n(r);let t=r;Ec(t.ORDER,"FpLegendre");let n=(t.ORDER-Pe)/Zr,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function xm(r,e){if(e!==void 0&&Rn(e),r<=nt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=bc(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Ul=new WeakMap,
Do=class{ORDER;BITS;BYTES;isLE;ZERO=nt;ONE=Pe;_lengths;_mod;constructor(e,t={}){if(e<=Pe)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Ht(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=_e(t,"BITS"),o=_e(t,"sqrt"),i=_e(t,"isLE"),a=_e(t,"allowedLengths"),c=_e(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=xm(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Ce(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return nt<=e&&e<this.ORDER}is0(e){return e===nt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Pe)===Pe}neg(e){return Ce(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ce(e*e,this.ORDER)}add(e,t){return Ce(e+t,this.ORDER)}sub(e,t){return Ce(e-t,this.ORDER)}mul(e,t){return Ce(e*t,this.
ORDER)}pow(e,t){return pm(e,t,this.ORDER)}div(e,t){return Ce(e*Nl(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Nl(e,this.ORDER)}sqrt(e){
let t=Ul.get(this);return t||Ul.set(this,t=wm(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Po(e,this.BYTES):yc(e,this.BYTES)}fromBytes(e,t=!1){Je(e),Ct(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?ar(e):Uo(e);if(a&&(c=Ce(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Fo(this,e,!0)}cmov(e,t,n){return Ct(n,"condition"),n?t:e}};function jo(r,e={}){return Object.freeze(Do.prototype),new Do(r,e)}var Oc=BigInt(0),xs=BigInt(1),bm=BigInt(4),Sc=16,zl=128,vm=5,Wl=2**31;function bs(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);Xr(e.fromAffine,
"Point.fromAffine"),Xr(e.fromBytes,"Point.fromBytes"),Xr(e.fromHex,"Point.fromHex"),Rr(e.BASE,"Point.BASE"),Rr(e.ZERO,"Point.ZERO"),_n(e.Fp),_n(e.Fn)}function Gl(r,e){bs(r),Xl(e,r);let t=Fo(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function km(r,e,t=1){if(Rn(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function Em(r,e){
let t=r*(4*e+128);if(t>Wl)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Wl/2**20+" MiB")}function Sm(r,e){if(r!==void 0){Xr(r,"randomBytes");try{let t=r(
e);if(!ms(t)||t.length!==e)return}catch{return}return r}}function Xl(r,e){No(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function Am(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):_r(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Yl=new WeakMap;function Ac(r){return Yl.
get(r)||1}function Om(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function Mm(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Oc;){let i=0;r&xs&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=xs}return o}function Tm(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=xs),a.push(f)}if(r!==Oc)throw new Error(
"invalid wnaf");return a}function Rm(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var qo=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){bs(e),this.randomBytes=Sm(t,Sc),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=Tm(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!xc(t,xs,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Ac(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+zl,o=this.randomBytes(Sc);if(!ms(o)||o.length!==Sc)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Uo(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=vm,o=1<<s,i=Hl(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===xs?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!_r(t))throw new Error("invalid scalar");let s=Ac(
e);if(s===1||t>=this.Point.Fn.ORDER)return _m(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),km(t,this.bits);
let n=Math.ceil((this.bits+zl)/t)+1;Em(n*2**(t-1),this.Point.Fp.BYTES),Yl.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Ac(e)!==1}};function _m(r,e,t,n=!1){if(bs(r),Xl(e,r),Ct(n,"all\
owOversized"),Am(t,r.Fn,n?r.Fn.ORDER**bm:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Om(i,4)),o=t.map(i=>Mm(i,4));return Rm(r.ZERO,
s,o)}function Vl(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return _n(e),e}else return jo(r,{isLE:t})}function Zl(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Ht(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=_e(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(_r(f)&&f!==Oc))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Vl(o.p,_e(t,"Fp"),n),a=Vl(o.n,_e(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function $o(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var Ko=BigInt(0),vs=BigInt(1),zo=BigInt(2),Bm=BigInt(4),Jl=BigInt(8);function Lm(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Ql(r,e={}){
Ht(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Zl("edwards",r,t,_e(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(ys(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(ys(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Ht(t,{},{uvRatio:"function",randomBytes:"function"});let c=_e(t,"r\
andomBytes")??gs,f=_e(t,"uvRatio"),l=zo<<BigInt(s.BYTES*8)-vs;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>vs)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(x){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(x)}let h=f===void 0?(x,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(x,k))}}catch{
return{isValid:!1,value:Ko}}}:f;if(!Lm(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?x=>s.neg(x):s.eql(i.a,s.ONE)?x=>x:x=>s.mul(i.a,x);function m(x,k,O=!1){
let v=O?vs:Ko;return Yr("coordinate "+x,k,v,s.ORDER),k}function g(x){if(!(x instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,O,v,U){this.X=m("x",k),this.Y=m("y",O),this.Z=m("z",v,!0),this.T=m("t",U),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:O,y:v}=k||{};return m("x",O),m("y",v),new p(O,v,s.ONE,s.mul(O,v))}static fromBytes(k,O=!1){let v=s.BYTES,{a:U,d:H}=i;k=jt(Je(k,v,"\
point")),Ct(O,"zip215");let X=jt(k),K=k[v-1];X[v-1]=K&-129;let z=ar(X),Y=O?l:s.ORDER;Yr("point.y",z,Ko,Y);let Z=s.sqr(z),$=s.sub(Z,s.ONE),W=s.sub(s.mulN(H,Z),U),{isValid:A,value:I}=h($,W);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let C=u(I),V=(K&128)!==0;if(!O&&s.is0(I)&&V)throw new RangeError("bad point: x=0 and x_0=1");return V!==C&&(I=s.neg(I)),p.fromAffine({x:I,y:O?s.create(z):z})}static fromHex(k,O=!1){
return p.fromBytes(Il(k),O)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,O=!0){return Ct(O,"isLazy"),y.setWindowSize(this,k),O||this.multiply(zo),this}assertValidity(){
let k=this,{a:O,d:v}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:U,Y:H,Z:X,T:K}=k,z=s.sqr(U),Y=s.sqr(H),Z=s.sqr(X),$=s.sqr(Z),W=s.mul(z,O),A=s.mul(s.add(W,Y),Z),I=s.add($,s.mul(v,s.mul(
z,Y)));if(!s.eql(A,I))throw new RangeError("bad point: equation left != right (1)");let C=s.mul(U,H),V=s.mul(X,K);if(!s.eql(C,V))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:O,Y:v,Z:U}=this,{X:H,Y:X,Z:K}=k,z=s.mul(O,K),Y=s.mul(H,U),Z=s.mul(v,K),$=s.mul(X,U);return s.eql(z,Y)&&s.eql(Z,$)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:k,Y:O,Z:v}=this,U=s.sqr(k),H=s.sqr(O),X=s.mul(s.sqr(v),zo),K=d(U),z=s.addN(k,O),Y=s.sub(s.subN(s.sqr(z),U),H),Z=s.addN(K,H),$=s.subN(Z,X),W=s.subN(K,H),A=s.mul(Y,$),
I=s.mul(Z,W),C=s.mul(Y,W),V=s.mul($,Z);return new p(A,I,V,C)}add(k){g(k);let{d:O}=i,{X:v,Y:U,Z:H,T:X}=this,{X:K,Y:z,Z:Y,T:Z}=k,$=s.mul(v,K),W=s.mul(U,z),A=s.mul(s.mulN(X,O),Z),I=s.mul(H,Y),C=s.sub(s.subN(
s.mulN(s.addN(v,U),s.addN(K,z)),$),W),V=s.subN(I,A),J=s.addN(I,A),re=s.sub(W,d($)),te=s.mul(C,V),be=s.mul(J,re),Be=s.mul(C,re),Ke=s.mul(V,J);return new p(te,be,Ke,Be)}subtract(k){return g(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:O,f:v}=y.mulSecret(this,k,a,b);return b([O,v])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===Ko?p.ZERO:this.is0()||k===vs?this:y.mulUnsafe(this,k,b)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let O=this,v=k;if(v!=null&&typeof v!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof v);let{X:U,Y:H,Z:X}=O,K=O.is0();v==null&&
(v=K?s.create(Jl):s.inv(X));let z=s.mul(U,v),Y=s.mul(H,v),Z=s.mul(X,v);if(K)return{x:s.ZERO,y:s.ONE};if(!s.eql(Z,s.ONE))throw new Error("invZ was invalid");return{x:z,y:Y}}clearCofactor(){return a===vs?
this:a===zo?this.double():a===Bm?this.double().double():a===Jl?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:O}=this.toAffine(),v=s.toBytes(O);return v[v.length-1]|=u(k)?128:
0,v}toHex(){return Ll(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let b=x=>Gl(p,x),y=new qo(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function eu(r,e,t={}){if(bs(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Ht(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=_e(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(ws(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=_e(s,"randomBytes")??gs,h=_e(s,"toMontgomery"),
d=_e(s,"toMontgomerySecret"),m=_e(s,"adjustScalarBytes"),g=m===void 0?A=>A:m,p=_e(s,"domain"),b=p===void 0?(A,I,C)=>{if(Ct(C,"phflag"),I.length||C)throw new Error("Contexts/pre-hash are not supported");
return A}:p;function y(A){return c.create(ar(A))}function x(A){let I=z.secretKey;Je(A,z.secretKey,"secretKey");let C=Je(n(A),2*I,"hashedSecretKey"),V=g(C.slice(0,I)),J=C.slice(I,2*I),re=y(V);return{head:V,
prefix:J,scalar:re}}function k(A){let{head:I,prefix:C,scalar:V}=x(A),J=i.multiply(V),re=J.toBytes();return{head:I,prefix:C,scalar:V,point:J,pointBytes:re}}function O(A){return k(A).pointBytes}function v(A=Uint8Array.
of(),...I){let C=wc(...I);return y(n(b(C,Je(A,void 0,"context"),!!o)))}function U(A,I,C={}){Ht(C,{},{},"options"),A=jt(Je(A,void 0,"message"));let V=_e(C,"context");V!==void 0&&(V=jt(Je(V,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:J,scalar:re,pointBytes:te}=k(I),be=v(V,J,A),Be=i.multiply(be).toBytes(),Ke=v(V,Be,te,A),Le=c.create(be+Ke*re);if(!c.isValid(Le))throw new Error("sign failed: invalid s");
let Fe=wc(Be,c.toBytes(Le));return Je(Fe,z.signature,"result")}let H={zip215:_e(s,"zip215")};function X(A,I,C,V=H){Ht(V);let J=_e(V,"context"),re=_e(V,"zip215"),te=re===void 0?!!H.zip215:re,be=z.signature;
A=jt(Je(A,be,"signature")),I=Je(I,void 0,"message"),C=jt(Je(C,z.publicKey,"publicKey")),te!==void 0&&Ct(te,"zip215"),b(Uint8Array.of(),J===void 0?Uint8Array.of():Je(J,void 0,"context"),!!o),o&&(I=o(I));
let Be=be/2,Ke=A.subarray(0,Be),Le=ar(A.subarray(Be,be)),Fe,tt,Ge;try{Fe=r.fromBytes(C,te),tt=r.fromBytes(Ke,te),Ge=i.multiplyUnsafe(Le)}catch{return!1}if(!te&&Fe.isSmallOrder())return!1;let kt=v(J,Ke,
C,I);return tt.add(Fe.multiplyUnsafe(kt)).subtract(Ge).clearCofactor().is0()}let K=a.BYTES,z={secretKey:K,publicKey:K,signature:2*K,seed:K};function Y(A){return A=A===void 0?u(z.seed):A,Je(A,z.seed,"s\
eed")}function Z(A){return ms(A)&&A.length===z.secretKey}function $(A,I){I!==void 0&&Ct(I,"zip215");try{return!!r.fromBytes(A,I===void 0?H.zip215:I)}catch{return!1}}let W={getExtendedPublicKey:k,randomSecretKey:Y,
isValidSecretKey:Z,isValidPublicKey:$,toMontgomery(A){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(A))},toMontgomerySecret(A){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(A)}};return Object.freeze(z),Object.freeze(W),Object.freeze({keygen:$o(Y,O),getPublicKey:O,sign:U,verify:X,utils:W,Point:r,
lengths:z})}var Jr=BigInt(0),Ut=BigInt(1),Wo=BigInt(2);function tu(r,e){return r+e-(e>>Ut<<Ut)}function Im(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Cm(r){Ht(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:_e(e,"randomBytes"),scalarMultBase:_e(e,"scalarMultBase")})}function ru(r){let e=Cm(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?gs:i,l=c?255:448,u=Im(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?Wo**
BigInt(254):Wo**BigInt(447),p=c?BigInt(8)*(Wo**BigInt(251)-Ut):BigInt(4)*(Wo**BigInt(445)-Ut),b=g+p+Ut,y=A=>Ce(A,t),x=k(d);function k(A){return Po(y(A),h)}function O(A){let I=jt(Je(A,h,"uCoordinate"));
return c&&(I[31]&=127),y(ar(I))}function v(A){return ar(s(jt(Je(A,h,"scalar"))))}let U=new Set(c?[Jr,Ut,t-Ut,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Jr,Ut,t-Ut]);function H(A,I){let C=O(I);if(U.has(C))throw new Error("invalid private or public key received");let V=Y(
C,v(A));if(V===Jr)throw new Error("invalid private or public key received");return k(V)}function X(A){if(a===void 0)return H(A,x);let I=v(A);Yr("scalar",I,g,b);let C=y(a(I));if(C===Jr)throw new Error(
"invalid private or public key received");return k(C)}let K=X,z=H;function Y(A,I){Yr("u",A,Jr,t),Yr("scalar",I,g,b);let C=I,V=t+A,J=Ut,re=Jr,te=A,be=Ut,Be=C^C>>Ut;for(let Fe=BigInt(l-1);Fe>=Jr;Fe--){let tt=tu(
t,Be>>Fe);({x_2:J,x_3:te}=u(tt,J,te)),{x_2:re,x_3:be}=u(tt,re,be);let Ge=J+re,kt=y(Ge*Ge),rr=J-re,xr=y(rr*rr),qr=kt-xr,hn=te+be,dn=te-be,pn=y(dn*Ge),mn=y(hn*rr),gn=pn+mn,wn=pn-mn;te=y(gn*gn),be=y(V*y(
wn*wn)),J=y(kt*xr),re=y(qr*(kt+y(m*qr)))}let Ke=tu(t,C);({x_2:J,x_3:te}=u(Ke,J,te)),{x_2:re,x_3:be}=u(Ke,re,be);let Le=o(re);return y(J*Le)}let Z={secretKey:h,publicKey:h,seed:h},$=A=>(A=A===void 0?f(
h):A,Je(A,Z.seed,"seed"),A),W={randomSecretKey:$};return Object.freeze(Z),Object.freeze(W),Object.freeze({keygen:$o($,K),getSharedSecret:z,getPublicKey:K,scalarMult:H,scalarMultBase:X,utils:W,GuBytes:x.
slice(),lengths:Z})}var nu=BigInt(0),Mc=BigInt(1),su=BigInt(2),Hm=BigInt(3),Nm=BigInt(5),Um=BigInt(8),Vo=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Pm={p:Vo,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Um,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function au(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=Vo,a=r*r%o*r%o,c=Nt(a,su,o)*a%o,f=Nt(c,Mc,o)*r%o,l=Nt(f,Nm,o)*f%o,u=Nt(l,e,o)*l%o,h=Nt(u,t,o)*u%o,d=Nt(h,n,o)*h%o,m=Nt(d,s,o)*d%o,g=Nt(m,s,o)*d%o,p=Nt(g,e,
o)*l%o;return{pow_p_5_8:Nt(p,su,o)*r%o,b2:a}}function Tc(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var ou=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Dm(r,e){
let t=Vo,n=Ce(e*e*e,t),s=Ce(n*n*e,t),o=au(r*s).pow_p_5_8,i=Ce(r*n*o,t),a=Ce(e*i*i,t),c=i,f=Ce(i*ou,t),l=a===r,u=a===Ce(-r,t),h=a===Ce(-r*ou,t);return l&&(i=c),(u||h)&&(i=f),Kl(i,t)&&(i=Ce(-i,t)),{isValid:l||
u,value:i}}var ks=Ql(Pm,{uvRatio:Dm}),iu=ks.Fp;function Fm(r){let{y:e}=r;return iu.toBytes(iu.div(Mc+e,Mc-e))}function jm(r){let e=ks.Fp.BYTES;return _t(r,e),Tc($a(r.subarray(0,e))).slice(0,e)}function qm(r){return eu(ks,$a,Object.assign({adjustScalarBytes:Tc,toMontgomery:Fm,toMontgomerySecret:jm,zip215:!0},r))}var Qr=qm({});var cu=(()=>{let r=Vo,e=t=>{let{pow_p_5_8:n,b2:s}=au(t);return Ce(Nt(n,Hm,r)*s,r)};return ru({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:Tc,scalarMultBase:t=>{let n=Ce(t,ks.Fn.ORDER);if(n===nu)return nu;
let s=ks.BASE.multiply(n);return Ce((s.Z+s.Y)*e(Ce(s.Z-s.Y,r)),r)}})})();var fu=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var $m=br("guildhall\0"),Km=Ie("302e020100300506032b657004220420");function lu(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var zm=new Set([...fu,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(lu));function uu(r){return zm.has(lu(r))}function Rc(r){return Et($m,Ie(r))}function cr(r){return je(yn(r))}var At=class{#e;#t;public;constructor(e=cr(32)){this.#e=Ie(e.trim());
let t=Et(Km,_t(this.#e,32));this.#t=An?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=je(n?Buffer.from(n,"base64url"):Qr.getPublicKey(this.#e))}exportSeed(){
return je(this.#e)}sign(e){let t=Rc(e);return je((this.#t&&An?.sign(null,t,this.#t))??Qr.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function wt(r,e,t){if(uu(r))return!1;let[
n,s,o]=[Ie(r),Rc(e),Ie(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return An?.verify(null,s,{key:i(),format:"jwk"},o)?!0:Qr.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Go(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Ie(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!uu(s)&&a.verify("E\
d25519",c,Ie(i),Rc(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||wt(...s))}function dt(r,e,{value:t,signature:n}){return wt(r,e(t),n)}function hu(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Xo=r=>r?`"${r}" `:"";function Bn(r,e=""){if(typeof r!="number")throw new TypeError(Xo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Xo(e)+"expected integer >= 0, got "+r);return r}function du(r,e=""){if(typeof r!="boolean")throw new TypeError(Xo(e)+"expected boolean, got type="+typeof r);return r}function Es(r,e,t=""){if(hu(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Bn(
e,"length");let n=hu(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Xo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function _c(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function pu(r,e){Es(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Bc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function mu(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Wm(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function gu(r,e){return Wm((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var wu=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Vm=r=>r/2**32|0,Gm=r=>r>>>0;function yu(r,e,t,n){let s=Vm(t),o=Gm(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Yo=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Bn(e,"blockLen"),Bn(t,"outputLen"),Bn(n,"padOffset"),du(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Bc(this.buffer)}update(e){_c(this),Es(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Bc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
_c(this),pu(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),yu(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Lc(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Ic=Lc(new Uint32Array(8),Math.sqrt,-1516613119);var xu=Lc(new Int32Array(64),Math.cbrt,-366505483),Zo=new Int32Array(new ArrayBuffer(64)),Cc=!1;function Xm(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Ym=new Int32Array(8);function bu(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+xu[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+xu[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Zm(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),bu(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Xm(i,a,o[a>>>2]);return i}function Jm(r,e,t,n){let s=!Cc,o=s?Zo:new Int32Array(16),i=s?Ym:new Int32Array(8);s&&(Cc=!0);try{return Zm(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Cc=!1)}}function Qm(r,e){let t=r.outputLen;return mu(r,119,(n,s)=>Jm(n,s,e,t))}var Hc=class extends Yo{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Zo[n]=e.getInt32(t,!1);bu(this.S,Zo)}roundClean(){for(let e=0;e<16;e++)Zo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Nc=class extends Hc{constructor(){super(
32,Ic)}};var vu=Qm(gu(()=>new Nc,wu(1)),Ic);var e0=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function ku(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function t0(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!ku(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function r0(r){let e=t0(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Eu(r){
if(Es(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var Su=r=>{let e=8-r.length/4;return vu(r)[0]>>e<<e};function Au(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!ku(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function n0(r,e){Au(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=Su(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function s0(r,e){Au(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
Su(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Uc(r,e){let{words:t}=r0(r),n=s0(t,e);return Eu(n),n}function Ou(r,e){return Eu(r),n0(r,e).join(e0(e)?"\u3000":" ")}function Mu(r,e){
try{Uc(r,e)}catch{return!1}return!0}var Ss=Object.freeze(`abandon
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
`));var As=12,o0=4,i0=/\u00ad|\u200c|\u200d|\u2060/g;function Jo(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Tu(r){return Ss.find(e=>e===r||r.length>=o0&&e.startsWith(r))}function a0(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Jo(t).length>0&&Jo(t).every(Tu)).join(`
`)}var Ln=class extends Error{name="PhraseError"},Vt=class r{#e;constructor(e){this.#e=je(e)}static random(e){return new r(yn(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(i0,""),n=Jo(t).length,s=n>As?a0(t):t,o=Jo(s);if(o.length!==As)throw new Ln(`a recovery phrase has ${As} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===As&&a.length===As?a:o).map((f,l)=>{let u=Tu(f);if(!u)throw new Ln(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!Mu(
c.join(" "),Ss))throw new Ln("a word of the recovery phrase is wrong, or two have changed places");return new r(Uc(c.join(" "),Ss))}words(){return Ou(Ie(this.#e),Ss)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new At(S.recoverySeed(this.#e))}signing(e){return new At(S.signingSeed([this.#e,e]))}};var Ru=T({first:E,signing:E,certificate:P(Ft),escrow:P(Qa)}),c0={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},ft=class extends Error{failure;name="KeyError";constructor(e){super(c0[e]),this.failure=e}};function Lu(r){return Rl(Ie(S.sealingKey(r.exportSeed())),
new Uint8Array(12))}function _u(r,e,t){return{number:e,bytes:Lu(t).encrypt(ue(Ja,r))}}function Bu({bytes:r},e){try{return[Xe(Ja,Lu(e).decrypt(r))]}catch{return[]}}var qt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new At(e.first),this.#t=e.signing===e.first?this.first:new At(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
Vt.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Xe(Ru,Ie(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>Bu(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new At(s.value):e.signing(0);if(!o)throw new ft(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new ft("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(S.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(S.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?_u({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return je(ue(Ru,this.#e))}withRecovery(){if(this.certificate)throw new ft("OtherRecovery");return r.of(this.first,Vt.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new ft("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new ft("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ft(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&S.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>_u(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Bu(t,n):[]})}};var M={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,
firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function st(r,e){return r.length<=e&&br(r).length<=e}function Qo(r,e=bn){let t=e===vr?M.format1BodyBytes:M.bodyBytes;
switch(r.kind){case"Message":return st(r.content_type,M.labelBytes)&&r.body.length<=t;case"Create":return st(r.name,M.streamNameBytes)&&st(r.profile.name,M.labelBytes);case"Join":return st(r.profile.name,
M.labelBytes);case"SetProfile":return st(r.value.name,M.labelBytes);case"SetName":return st(r.value,M.labelBytes);case"Set":return f0(r.value);case"Purge":return r.ranges.length<=M.purgeRanges;default:
return!0}}function f0(r){switch(r.kind){case"Name":return st(r.value,M.streamNameBytes);case"Topic":return st(r.value,M.valueBytes);case"Rule":return r.value.kind!=="SlowS"||r.value.value<=M.slowS;case"\
Key":return st(r.name,M.labelBytes)&&(r.value?.length??0)<=M.valueBytes;default:return!0}}function Iu(r){let e=[...r].reduce((t,[n,s])=>t+br(n).length+s.length,0);return r.size<=M.keys&&e<=M.keysBytes}var l0=r=>Object.freeze(r());function u0(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function h0(r){if(!u0(
r))throw new TypeError("Uint8Array expected")}function d0(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function p0(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function m0(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function g0(...r){return m0(...r)}var w0=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Cu=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Pc=8192;function y0(r){let e=r.length;if(Cu!==void 0&&e>=12)return Cu.decode(
r);if(e<=Pc)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Pc)t+=String.fromCharCode.apply(null,r.subarray(n,n+Pc));return t}function x0(r){if(p0(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=w0[r]-1;return{encode:t=>{h0(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function b0(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return y0(i)},decode:o=>{d0("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var In=l0(()=>g0(x0(6),b0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var v0=T({group:E,tenure:B,hints:_(ze),invites:_(pe(E,E))}),Hu=pe(ot,v0),k0=[1,2],ei="guildhall:",Nu=4,E0={Scheme:`this is not an invite: an invite starts with "${ei}"`,Damaged:"this invite is cut sho\
rt or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Br=class extends Error{failure;name="LinkError";constructor(e){
super(E0[e]),this.failure=e}};function Uu(r){return In.encode(Et(r,Ie(S.link(r)).subarray(0,Nu)))}function Pu(r){return ei+Uu(Et(ue(Hu,[r.last?2:1,r]),Ie(r.last??"")))}function Cn(r){if(!st(r,M.pasteBytes))
throw new Br("TooLarge");let e=r.split(new RegExp(ei,"i"));if(e.length<2)throw new Br("Scheme");let t=(e.at(-1)??"").replace(/[^\w-]/g,""),s=In.decode(t.padEnd(4*Math.ceil(t.length/4),"A")).subarray(0,
Math.floor(t.length*6/8)),o=s.subarray(0,-Nu);if(o.length>0&&!k0.includes(o[0]??0)&&Uu(o)===t)throw new Br("Version");let i=S0(s);if(!i||!(ei+t).startsWith(Pu(i)))throw new Br("Damaged");if(i.hints.length>
M.hints||!i.hints.every(en)||i.invites.length>M.entries)throw new Br("TooLarge");return i}function S0(r){try{let e=new Bt(r),[t,n]=Hu.read(e);return{...n,last:t===1?null:E.read(e)}}catch{return null}}
function A0(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>M.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function en({addresses:r}){return r.
length>=1&&r.length<=M.addresses&&r.every(A0)}var Os={request:500,tail:2e3},tn=[3e4,6e4],Dc=[6e4,12e4],rn=5e3,ri=[1500,2e3],ni=5e3;function Gt(r){return 2e3<<Math.min(r,3)}function Fc(r,e=rn){return Math.min(20*2**Math.max(r-1,0),e)}function jc(r,e){
return Math.floor(r*e/65536)}var ti=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+jc(t-e,this.random)}afterBackoff(e,t){return this.after([0,Fc(e,t)])}};var O0=6e4,M0=4,T0=500,si=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(rn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),O0)*i/100);this.grace=t===
"Home"?Math.min(s(20),ni):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(ri):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Gt(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/M0),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=T0&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Os.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var R0=[6e5,66e4],Ms={brief:1e3,free:3,most:1e4};function oi(r,e,t){return{until:r.after(e),cause:t}}function qc(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var ii=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,rn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(ri))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?tn:null;if(s==="Lied"&&(l=R0),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+Ms.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Ms.free&&e.now>h+Ms.most&&(l??=tn)}o==="Home"&&l&&(this.detour=oi(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+ni];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(Dc)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=oi(e,tn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?Os.tail:Os.request,u=typeof o?.cause=="object"?o.cause.now+jc(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Gt(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Dc)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:Gt(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var _0=1e3,ai=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new ti(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new ii)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Ms.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new si(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[qc(t.detour,s),qc(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+_0,regular:e.after(tn)}}leave(e,t){this.away=oi(e,tn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:Gt(s.search.rounds)}))}};var $c=2**31-1;function Lr(r,e){return Hn(new Promise(()=>{}),r,e).then(()=>{})}function Hn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),$c),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function Ot(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Hn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function He(){return new AbortController().signal}function Nn(r,e){return Fc(r,e)*Math.random()}async function ci(r,e,t){for(let n=-1/0;r()>
n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Lr(s,t)}}var fi=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new ai(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,$c))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};var Fu=2n**40n-1n;function me(r){return r&Fu}function Ue(r,e){return(BigInt(r.loss)<<40n)+e}var Kc=r=>r-me(r),Du=r=>r.every((e,t)=>e>(r[t-1]??-1n)),nn=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return Du([...this.losses.map(Kc),this.base])&&Du([0n,...this.losses.map(me),e])}runs(){let e=[...this.losses,this.base+Fu];return e.map((t,n)=>({start:Kc(t)+me(e[n-1]??
0n),end:t}))}position(e){return Kc(this.losses.find(t=>e<me(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?me(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(me).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};function Wc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function B0(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function ju(r){return Wc(r).map(e=>e?{kind:"Salt",value:cr(16)}:null)}var Vc=r=>r?.kind==="Hash";function Gc({annex:r}){return r.covers.some(Vc)}function qu(r){
let[{covers:e},t]=[r.annex,Gc(r)],n=r.version>=it?Wc(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Vc(o)===t);return n.length===e.length&&e.every(s)}function $u(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:S.text([e.value,r])}]:[r,e]}function Ku(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Wc(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=$u(n,t[s]))}),
{...r,content:B0(r.content,e),annex:{...r.annex,covers:t}}}function zc(r,e){if(!e)return[r,null];let[t,n]=$u(r,e.cover);return[t,{...e,cover:n}]}function Ts(r){let[e,t]=zc(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function li(r){let[e,t]=zc(r.name,r.namings[0]),[n,s]=zc(r.topic,r.namings[1]);return S.settings({...r,name:e,topic:n,namings:[t,s]})}function Ir(...r){return!r.
some(e=>Vc(e?.cover))}function Xc(r,e){return r.kind==="Retract"?me(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>me(t)===e&&n===t+1n)}function fr(r,e,t){let n=t.content.kind==="Create"&&e!==r;return S.entry({...Ku(t),group:r,stream:n?at:e})}function Zc(r,e){let t=S.circle(fr(r,at,e));return e.version<it||e.content.kind!=="Create"?t:
`${t.slice(0,-8)}${Yc}${e.content.history==="Full"?"01":"00"}`}function Un(r,{stream:e,entry:t}){return S.signedEntry([fr(r,e,t),t.signature])}function ui(r){return S.author([r.author,S.salt(r.salt)])}
var hi=2**32-1;function Pn({kind:r}){return["Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function L0(r){return Pn(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Rs(r){
return r.kind==="Set"&&r.value.kind==="History"&&r.value.value==="SinceJoin"}function Wu(r){return cr(8)+je(ue(N,r))}function Vu({version:r,content:e,salt:t}){return r>=it&&Rs(e)?Xe(N,Ie(t.slice(16))):
0n}function Gu(r,e,t,n,s,o={...is,turn:L0(n)},i=cr(16)){let a={version:bn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:ju(n)}};return{stream:t,entry:{...a,signature:r.sign(fr(e,t,a))}}}
function di({kind:r}){return r==="Message"||r==="Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function _s({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Clo\
se","Home","Loss","Certify","Standby"].includes(r)}function Xu(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Jc(r){
return r.content.kind==="Close"?r.content.value.user:Dn(r)}function Dn({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function I0({version:r,
content:e,annex:t}){let{kind:n}=e;return t.turn!==null!==(r>=it&&Pn(e))||r<it&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<it&&n==="Set"&&e.value.
kind==="Rule"?!1:!(r===vr?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(n)}function C0({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<it||_s(e)?!1:t.kind==="Ce\
rtified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function zu(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Yu(r,e,t){let{content:n,deadline:s}=e;if(!I0(
e)||!qu(e)||!C0(e)||!Qo(n,e.version)||s<t.time||s>t.time+M.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:me(i),end:me(a)}));return zu(n.ranges)&&zu(o)}return n.
kind==="Create"?t.position===0n&&(t.stream===r||t.stream===Zc(r,e)):n.kind!=="Add"||t.stream!==r}var Yc="676833";function Zu(r){return r.endsWith(`${Yc}00`)?"SinceJoin":r.endsWith(`${Yc}01`)?"Full":null}var pi=2n**64n-1n;function lr(r){return{kind:"Before",end:pi,count:r}}function Ju(r){return{kind:"MessagesBefore",start:0n,end:pi,count:r}}function Bs({kind:r}){return r==="From"||r==="MessagesFrom"}function Ls({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function Qc(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:t}function Fn(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,
o]=[Qc(r,n),BigInt(Math.min(r.count,M.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.end};let i=Bs(r)?s.start:s.end;return o===0n||
s.end<s.start?{start:i,end:i}:s}function Qu(r,e,t){let n=Math.min(r.count,M.slots);return e-t>=n+M.pageOthers?0:Math.max(n-t,0)}function mi(r){return 1n<<BigInt(r)}function eh({level:r,start:e}){return e+mi(r)}function H0(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%mi(s+1)===0n&&n+mi(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
mi(s)}return t}var Xt=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?eh(e):0n}root(){let e=at;for(let t of this.peaks)e=t.root??=S.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:S.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=H0(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(eh).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function th(r,e,{position:t,peaks:n,...s}){let o=Xt.EMPTY.fill(t,n);return w(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Is(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function pt(r){return{stream:r.stream,position:r.position,id:S.commit(r)}}function Yt(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function sn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function rh(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=S.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:sn(e),time:i}}function ef(r,e,t,n){return w(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),w(S.state(n)===e.state,"Link.Roots"),rh(r,e,t,n)}function nh(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;w(o,"Link.Peaks");let i=s.reduce(oh,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(w(n.value.time>=r.time,"Link.Time"),ef(r.group,n.value,o,i))}function sh(r,e){
w(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";w(!o||Gc(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?di(e.entry.content):"Message",a=i==="Message"||i==="Pu\
rge",c=o?e.changes:[];w(i!=="Message"||c.length===0,"Link.Roots");let f=U0(r.roots,c),l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.
tenure:r.tenure,time:e.time,class:i,messages:r.messages+(a&&r.messages<2n**64n-1n?1n:0n),state:S.state(f),author:o?ui(e.entry):e.author,entry:o?Un(t,{stream:n,entry:e.entry}):e.entry};return{header:l,
tip:rh(t,l,s,f)}}var N0=["Settings","Roster","Bans","Invites"];function U0(r,e){let t=r,n=-1;for(let s of e){let o=N0.indexOf(s.kind),i=oh(t,s);w(o>n&&S.state(i)!==S.state(t),"Link.Roots"),[t,n]=[i,o]}
return t}function oh(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{
...r,invites:e.value}}}function ih(r){return r}function gi(r,e,t=S.statement){let n=r.tenures[e.value.tenure];return w(n,"Tenure"),w(e.value.group===r.group&&dt(n.key,t,e),"Signature"),e}function wi(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&dt(t,S.flatStatement,e);return gi(r,e,n?S.flatStatement:S.statement)}function Mt(r,e,t){w(t.value.tenure===r.current.number,"Tenure");let n=gi(r,t);return w(n.value.request===e,"\
OtherRequest"),n}function ah(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mt(r,S.submit(e),t.value),{verdicts:s}=n.value;w(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Sr(c.value);w(c?.kind==="Committed","Shape");let f=c.value;w(f.stream===i.stream&&f.entry===Un(r.group,i),"Receipt"),w(f.class===di(i.entry.content)&&f.author===ui(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return w(l,"Receipt"),{...pt(f),position:Ue(l,f.position)}});return{statement:n,results:o}}function yi(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mt(r,S.ask(e),t.value),
{heads:s,verdicts:o}=n.value,[i]=o;return w(s.length===0&&o.length===1,"Shape"),w(i?.kind==="Refused"||i?.kind==="Handoff","Shape"),{statement:n,verdict:i}}function xi(r,e,t){w(t.kind==="Verdicts","Sh\
ape");let n=Mt(r,S.ask(e),t.value);return w(n.value.verdicts.length===0,"Shape"),{statement:n}}function ur({value:r}){let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[pt(t.value)]:[]);return[...r.heads,
...e]}function ch(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mt(r,S.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Own"&&a?.kind===
"Own","Shape");let[c,f]=[a.value,i.from+BigInt(M.ownSlots)];return w(c.every(([l],u)=>l>(c[u-1]?.[0]??i.from-1n)&&l<f),"Shape"),{statement:n,own:c}}var le=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},Qe=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Zt=class extends Error{constructor(){super("its chain is older than the one asked for")}},P0={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},ce=class extends Error{refusal;name="\
Refused";constructor(e){super(P0[e]??`the group's authority refused: ${e}`),this.refusal=e}},jn=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function Jt(r,e){if(e==="NotMember")return new jn;let t=new ce(e);return e==="DeadlinePassed"||e==="Unsettled"?new Tt([r],t):t}var lt=class extends Error{problem;name="D\
eclined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},yt=class extends Error{version;name="Incompatible";constructor(e){
super(`the server speaks wire version ${e}, and this program version ${ns}; `+(e<ns?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},D0=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function $n(r){let e=r.kind==="BadRequest"&&D0.exec(r.value)?.[2];return e?new yt(Number(e)):new lt(r)}var Pt=class extends Error{name="Full";constructor(){super("the server is full; ask its operator \
for more room")}},xt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a backup or lost two disks, and may lack part of its history, so tryi\
ng again will not help until it is reopened; ask its operator or its owner")}},Tt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),
this.entries=e}},De=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Cr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},qn=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Hr(r){return r.map(({cause:e})=>e)}function bt(r,e){
return r instanceof lt&&r.problem.kind===e}function bi(r){let[e]=Hr(r),t=n=>[Re,qn,Cr].some(s=>n instanceof s)||n instanceof ce&&n.refusal==="WrongHome";return Hr(r).some(t)?"Lied":e instanceof lt&&e.
problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof Zt||bt(e,"UnknownGroup")?"Behind":e instanceof yt||e instanceof lt&&!bt(e,"Unavailable")?"Declined":r.some(n=>n instanceof Qe&&n.wasHeard)?
"Unavailable":"Unreachable"}function vi(r,e=[]){return Hr(e).some(t=>bt(t,"Stopped"))?new xt:Hr(e).some(t=>bt(t,"Full"))?new Pt:tf(r)??new le(r)}function tf(r){let e=Hr(r).filter(t=>!bt(t,"UnknownGrou\
p"));return e.every(t=>t instanceof yt)?e.at(-1):void 0}function rf({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function fh(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?rf(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new De(o.evidence)}var uh=T({commits:N,messages:N});function dr(r){return{commits:r,messages:r}}function hh(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>me(c)===me(a)?c+1n:a,i);switch(e){case"Full":return{commits:n,messages:hr(
n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:hr(i,o(r.messages))}}}}function dh(r,e){return e&&
r!=="Full"?"Messages":"Full"}function ph(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function nf({commits:r,messages:e},t){return{commits:Rt(r,t),messages:Rt(e,t)}}function mh({
commits:r,messages:e},t){return{commits:hr(r,t),messages:hr(e,t)}}function sf(r,e){return typeof r=="bigint"?Rt(r,e):r&&nf(r,e)}function gh(r,e){return typeof r=="bigint"?e.renumbered(r):r&&{commits:e.
renumbered(r.commits),messages:e.renumbered(r.messages)}}function of(r,e,t){return lh(e,r)?t:lh(t,r)||F0(e,r)?e:wh(e,t)}function lh(r,e){return typeof r!="object"||typeof e!="object"?r===e:r.commits===
e.commits&&r.messages===e.messages}function F0(r,e){if(r===void 0||e===void 0)return typeof e=="object";let t=n=>typeof n=="bigint"?dr(n):n;return t(r).commits<t(e).commits||t(r).messages<t(e).messages}
function wh(r,e){return r===void 0||e===void 0?r??e:typeof r=="bigint"?typeof e=="bigint"?hr(r,e):wh(e,r):typeof e=="bigint"?r.messages>e?r:e:{commits:hr(r.commits,e.commits),messages:hr(r.messages,e.
messages)}}function Rt(r,e){return r<e?r:e}function hr(r,e){return r>e?r:e}var j0=1024,Cs=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),typeof t=="object"?this.streams.set(e,t):this.streams.delete(e),typeof t!="bigint"))return;this.left.set(e,t);let[
n]=this.left.keys();n&&this.left.size>j0&&this.left.delete(n)}saved(){return{cursors:[...this.streams],left:[...this.left]}}},af=class extends Cs{kept;constructor(e){super(),this.kept=e;let{cursors:t,
left:n}=e.saved();for(let[s,o]of[...n,...t])this.set(s,o)}move(e,t){this.kept.set(e,of(this.progress(e),this.kept.progress(e),t)),this.set(e,t)}},Kn=class{kept=new Cs;session=null;isCleared=!1;rewinds=new Map;openSession(){
return this.isCleared=!1,this.session=new af(this.kept),this.session}clear(){[this.kept,this.isCleared]=[new Cs,!0]}rewind(e,t){this.rewinds.set(e,Rt(t,this.rewinds.get(e)??t));for(let n of[this.kept,
this.session])n?.set(e,sf(n.progress(e),t))}merge({cursors:e,left:t}){if(this.isCleared)return;let{kept:n}=this;for(let[s,o]of[...t,...e]){let i=this.rewinds.get(s);n.set(s,of(void 0,n.progress(s),i===
void 0?o:sf(o,i)))}}saved(){return{...this.kept.saved(),isResumed:this.kept.isResumed}}};var q0=8;function ki(r){return r.kind==="Loss"&&r.value.order===null}function Hs(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function yh(r,e){if(w(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return $0(r,e);if(e.kind==="Loss")return K0(r,e);if(e.kind==="Amendment")return z0(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>dt(s.owner_key,
S.ownerChange,t)&&wt(o.key,S.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function $0({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;w(c===e.length,"Chain.Link");let f=()=>dt(r.owner_key,S.order,o)&&dt(a,S.succession,n)&&wt(t.key,S.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function K0({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,g=Hs(a),{owner_key:p}=g??s;if(w(c===o.length&&u>i.loss&&u<=i.loss+q0,"Chain.Link"),d){let O=S.lossOrder({version:kr,group:r,after:t,server:f,overrules:null}),v=m!==
null||s.standby===f||o.some(U=>U.server===f);w(v&&S.lossOrder({...d.value,overrules:null})===O,"Chain.Link")}else w(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let b={version:kr,group:r,
previous:e,tenure:c,server:f},y=()=>dt(f,S.loss,a)&&(!d||dt(p,S.lossOrder,d))&&(m===null||wt(i.key,S.entrustment(b),m)),x={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(g?.has_standing_order??
!0);return{named:a.value,holds:y,begins:x,owner:g?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function z0({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;w(i===null==(n===null),"Chain.Link");let a=()=>dt(r.owner_key,S.amendment,t)&&wt(e.key,S.amendmentWitness([t,n]),s)&&(i===null||n===null||wt(i,S.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}var W0=2,zn=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){w(t.length<=M.records,"Chain.TooLong");let[n,...s]=t;w(n?.kind==="Genesis"&&S.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===W0,standby:null};w(c===kr||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>dt(f,S.charter,o)&&wt(l,S.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return w(n<=(t?.records.length??0),"Chain.Link"),t?(w(n+s.length<=M.records,"Chain.TooLong"),w(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Re)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=ue(Ar,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(ki));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(ki).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;return xh(this.records.slice(t)).some(s=>S.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(Hs(s)?.records.length??
0),e.records.length)>M.overruledBytes||e.shared===0)return!1;try{let n=bh(e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=
M.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(ki)||this.provisions.owner_key===e.owner_key)}catch(n){
if(n instanceof Re)return!1;throw n}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>S.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(
this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=Hs(o);return w(!i||s.admitsOverruling(i),"Chain.Link"),s.link(
o,t)},this);return w(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=yh(this,e);w(n.group===this.group&&n.previous===this.last,"Chain.Link"),
w(n.version===kr,"Chain.Version"),t.push(s);let c=S.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function xh(r){return r.flatMap(t=>Hs(t)??[]).map(bh).flatMap(t=>[...t,...xh(t)])}function bh(r){return Xe(_(Lt),r.records)}function vh(r){let{hint:e,
name:t,web:n}=r.value;return en(e)&&st(t,M.labelBytes)&&st(n??"",M.addressBytes)&&dt(e.server,S.card,r)?r:null}var kh="/v1/client",Ei=class extends Error{};function V0(r){let{value:e,additions:t}=tl(dl,r),n=t.get(Ao);try{return n?{...e,staples:Xe(wl,n)}:e}catch{return e}}async function*Eh(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Bt(G0(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),w(s<=M.frameBytes,"Malformed")):(yield V0(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function G0(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var cf={first:350,margin:100,page:1e4},on=M.statusPeriodMs*1.5,Si=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?cf.page-on:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,cf.margin):cf.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},Ai=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+M.firstStatusMs)},[f,l]=[0,!1];try{let u=Eh(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+on-M.statusPeriodMs,b=()=>Math.max(p,this.heardAt+on),y=async k=>{for(let O=-1;O!==f;await g(k))
await Ot(v=>[ci(b,()=>o.timeoutMs(),v),m(v)],1/0,k),O=f},x=await Ot(k=>[u.next(),y(k)],1/0,t.signal);if(!x)throw new Error("the tail fell silent");return x.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw $n(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new Qe(i,u,f>0)}}};var Sh={bytesPerSecond:16e3,mostSeconds:4},X0=256,Wn=class extends Error{},Oi=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=X0&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ns(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ns=class r{transport;server;addresses;isCrowded;path=new Si;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[ue(pe(ot,Ye),[Ao,ue(gl,t.wanted)])]:[],s=Et(Uint8Array.of(ns),ue(pl,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+Ah(s);;c=performance.now())await this.untilSilent(o,()=>c+on,t,a),t.silent?.()};try{return await Ot(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:x})=>x===y)),g;if(m!==void 0){let y=((o.rtt?M.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),x=c?1/0:this.
isCrowded&&!f||a==="history"?on:y-o.timeoutMs(),k=performance.now()+Ah(e)+x,O=new Ai(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(O),g=O}else if(t.size>0)l.clear(),g={dueAt:performance.
now()+Nn(++h,2*M.statusPeriodMs),isLate:!1};else throw new le([...l.values()]);let p=y=>this.untilSilent(t,()=>g.dueAt,n,y),b=await Ot(y=>[...[...t].map(x=>x.outcome.then(()=>x)),p(y)],1/0,s);if(b){let y=await b.
outcome;if(t.delete(b),!(y instanceof Qe))return this.win(y,t);if(this.avoid(b.address),l.set(b.address,y),c&&y.wasHeard||y.cause instanceof Ei)throw new le([...l.values()])}else m!==void 0&&([g.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+on,this.transport.inLineUntil?.(this.server,a)??0);return ci(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new Wn);this.disconnect([s])}return e}};function Ah({length:r}){return Math.min(Math.floor(r/Sh.bytesPerSecond),Sh.mostSeconds)*1e3}function Mi(r){if(r.kind==="Problem")throw $n(r.value);return r}async function Qt(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await Ot(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new Qe(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof le?i.errors:[new Qe(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>bt(f,"Busy")||bt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Oh=32,Y0=200n,pr=2n**64n-1n,Us=T({stream:E,position:N,id:E,tenure:B}),Ti=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-M.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===pr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Y0);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var Z0=256,J0=65536,ff=4096,Th=T({record:E,position:N}),Q0=T({place:Th,time:B,addressed:It,bytes:B}),Rh=T({numberings:_(pe(E,T({losses:_(N),base:N}))),aside:_(pe(Th,Us)),own:_(Q0)});function _h(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var Ri=({addressed:r})=>r.entry.content.kind==="Message",Ps=({addressed:r,position:e})=>`${r.stream} ${e}`,Vn=({addressed:r,place:e})=>Ps(
{addressed:r,position:e.position});function eg(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var _i=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??nn.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:ue(It,s).length})}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==
e.place.position||i.addressed.stream!==t;this.drop(i=>i.addressed.entry.signature===n.signature&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce(
(i,a)=>i+a.bytes,0);for(;this.own.length>Z0||o>J0;)o-=this.own.splice(Math.max(this.own.findIndex(Ri),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(Vn(t));this.own=this.own.
filter(t=>!e(t));for(let t of[...this.dropped].slice(0,-ff))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===
o.stream);i&&this.noteOwn(e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){
["Purge","Retract","Expire"].includes(t.kind)&&this.drop(n=>Ri(n)&&n.addressed.stream===e&&eg(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.
record,position:Ue(s,n.position)},n])}this.aside=this.aside.slice(-ff)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&Mh(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(
c)));let o=this.numbering(t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){
return this.own.flatMap(({place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===Ue(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(
({record:l})=>l===n.record)+1);return(a?!Mh(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(Ri(n))-Number(Ri(s)))}find(e,t){
return this.lost(e).find(n=>Ps(n)===Ps(t))}dismiss(e){this.drop(t=>Vn(t)===Ps(e))}replace(e,t){this.own=this.own.map(n=>Vn(n)===Ps(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],
aside:this.aside,own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new nn(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));
this.aside=[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-ff);let o=new Map(this.own.map(a=>[Vn(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(Vn(a))??-1);for(let a of n)
i(a)&&!this.dropped.has(Vn(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function Mh({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var tg=5e3,Bi=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null}){[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.
wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[lf(s),s]));this.hints=[...n.values()].slice(0,M.hints),this.changed()}get card(){
return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,
records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){
return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);
if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Zt;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(
n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&en(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Cr(n.evidence)}merged(e){try{return zn.merge(this.group,this.
chain,e)}catch(t){throw t instanceof Re&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has been left"):t}}take(e,t){this.hasChangedBranch||=
this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&_h(s,e)&&(this.
breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.
serial??-1n)){let i=vh(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>lf(t)===lf(e))?this.hints:[...this.hints.slice(0,M.
hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){
let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,M.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,
...i,tenure:o,hints:n,certificate:t.credential},c=S.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(S.lookup,a)}),this.signedLookup.lookup}async locate(){let{
home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.sourceLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw vi(t)}sourceLinks(){return this.sources().
map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.
held},s=Mi((await e.call(n,t)).first);if(w(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new Zt}async askOnce(e){let t=Math.min(tg,this.user.timeLimitMs),{errors:n}=await Qt(
({signal:s})=>this.ask(e,{signal:s}),t,He(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function lf({server:r,addresses:e}){return`${r}@${e}`}async function mr(r,e,t,n){let s="no answer",o=async a=>{for(let c=1;;c++){let{first:f}=await r.call(e,{signal:a});if(f.kind===t)return f;if(s=f.kind==="Problem"?$n(f.value):new Re("Shape"),f.kind!=="\
Problem"||f.value.kind!=="Busy")return null;await Lr(Math.min(f.value.retry_after_ms,rn)+Nn(c),a)}},i=await Ot(a=>[o(a)],n,He());if(i)return i;throw s instanceof lt||s instanceof yt?s:new le([new Qe(r.
addresses.join(),s)])}var uf=2e3;async function rg({user:r,directory:e}){let{key:t,timeLimitMs:n}=r,[s,o,{group:i}]=[t.certificate?.recovery,e.authority,e];if(!s||!o||!r.protectsOwnership||e.chain?.provisions.owner_key===s)
return;let a=await mr(o,{kind:"Chain",group:i,...e.held},"Chain",n),c=e.learn(a.value,o.server);if(c.provisions.owner_key!==t.public)return;let f={kind:"OwnerKey",value:s},l=t.first.signed(S.amendment,
{version:kr,group:i,previous:c.last,change:f}),u=await mr(o,{kind:"Amend",value:l},"Chain",n);if(e.learn(u.value,o.server).provisions.owner_key===t.public)throw new ce("StaleChain")}async function hf(r,{
streams:[e]}){!e||!r.user.key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:He()}),e.member.role==="Owner"&&await rg(r))}async function Bh(r,e){r.user.key.certificate&&
await Ot(()=>[hf(r,e).catch(()=>{})],uf,He())}var Li="ff".repeat(32);function Ds(r){return BigInt(`0x${r}`)}function Lh(r){return r===Li?null:(Ds(r)+1n).toString(16).padStart(64,"0")}function an(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[Ds(h),Ds(d)]),a=(h,d,m)=>h.filter(([g,p])=>d<=p&&m>=g),c=S.mapLeaf(r),f=[],l=0;function u(h,d,m){let g=e[l++];if(!g)return null;let p=a(m,h,d);switch(g.
kind){case"Empty":return at;case"Pruned":return p.length>0?null:g.value;case"Leaf":{let b=Ds(S.mapPath(g.key));return b<h||b>d?null:(a(p,b,b).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let b=(h+d)/2n,y=u(h,b,p),x=y&&u(b+1n,d,p);return y&&x&&S.mapBranch([y,x])}}}return u(0n,Ds(Li),i)===t&&l===e.length?f:null}function Ih(r,e,t,n){let{operation:s}=e;w(n.kind==="Listing"&&s.kind==="List","Shape");let o=Mt(r,S.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=pt(a);w(i.length===1&&
Yt(u,i[0])&&u.stream===s.stream,"Head"),w(S.state(c)===a.state,"Link.Roots"),w(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?ng(an(Er,l.value,c.roster,h,Ts)):l.kind==="Bans"?an(N,
l.value,c.bans,h):an(lo,l.value,c.invites,h);return w(d,"Rows"),w(d.length>0||f===Li,"Range"),{statement:o,head:u,rows:d,next:Lh(f)}}function ng(r){return r?.every(([,e])=>Ir(e.naming))?r:null}function Ch(r){return r.kind==="Verdicts"&&r.value.value.verdicts[0]?.kind==="Offers"}function Hh(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mt(r,S.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},
[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Offers"&&a?.kind==="Offers","Shape");let c=a.value,f=({circle:l,name:u},h)=>l>(c[h-1]?.circle??i.after)&&st(u,M.streamNameBytes);return w(c.
every(f),"Shape"),{statement:n,offers:c,next:c[M.offers-1]?.circle??null}}function Nh(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mt(r,S.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(w(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),w(wt(l.author,fr(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}var sg={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function Ii(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
it};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[sg[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||Dn(e)===r.heir)?{...r,heir:null}:r}function og(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function df(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+me(n)-me(t),0n)>M.purgePositions}function Ci(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function Uh(r,e,t){return r.closed&&og(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&df(e)?"Guarded":null}var ig=4096,Hi=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(w(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Ph({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Dh(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Ni=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Hi(f?.retentionS,"Entry"),
h=new Hi(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,b]=[g.entry?.content,Ph(g)];if(p?.kind==="Create")for(let x of[u,h])x.set(void 0);h.claim(Dh(d,b)),b&&h.set(b.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Dh(d,y?.next))}this.edges.size>=ig&&this.edges.clear();let m=Ph(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var Ui=r=>[`Owner ${r}`,`Moderator ${r}`];function Pi({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:df(e)?`Eraser ${r}`:Ci(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function Fh(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function jh({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?Ui(r):[...Ui(r),"Floor"];if(e.kind==="PassOwnership")return Ui(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Rs(e)?["Floor"]:[]}function ag(r,{
joined:e,joined_at:t}){return jh(r).includes("Floor")&&Vu(r)<e&&r.deadline<=t+M.deadlineS}function qh(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=Zu(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[Pi(p)]:[]);if(t?.floor&&l==="Full"&&w(s.some(p=>ag(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(Ui));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:b,content:y},x]=[p,jh(p)],k=()=>c?Zc(o,p)===e:b===f?.owner,O=y.kind==="PassOwnership"&&c&&g.has(b);w(x.length>0&&(y.kind==="Create"?k():O||Fh(m,Pi(p))),"\
Warrant");for(let v of x)m.add(v)}w(h.every(p=>Fh(m,p)),"Warrant")}var pf=M.slots,mf=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===pf)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,Dn(t)],u=Pi(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");w(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},er=class{entries=new Map;rights=new Map;deposed=new Map;settings=new Ni;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new mf;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&_s(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;w((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>pf&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Xa});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;w(cg(i,n,c)||f&&fg(i,n),"Entry"),ug(i,n)}i.last=o,i.roles.size>pf&&this.rights.delete(s)}}};function cg({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:Uh(t,s,r.get(n)??"Member")?!1:Ci(s)?r.get(n)==="Owner":!lg(s)||r.has(n)}function fg({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function lg(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function ug(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,Dn(e)];if(r.
rules=Ii(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}function $h(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,S.appointment([r,e]),t],[e,S.certificate({user:r,number:n,key:s}),o]]}function Kh({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?$h(r,i):[],...e.kind==="Certify"?$h(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}function Di({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*gf(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function zh(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function wf({entry:r},e){w(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var Nr=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n){w(n!=="Full"&&!this.isOwedASlot,"Skipped");let s=nh(e,t);this.isOwedASlot=t.last.kind==="Id",w(s.stream===e.stream,"Head"),w(s.tenure===e.tenure,"Tenure");let o=s.messages===e.
messages||n==="Heads"&&s.messages>e.messages;return w(o&&s.roots.settings===e.roots.settings,"Skipped"),s}link(e,t,n=M.slots){return this.linkEach(e,[...gf(new Bt(t),n+1)],n)}linkEach(e,t,n){w(t.length>=
1&&t.length<=n,"Range");let s=e,o=t.map(i=>{w(i,"Malformed");let a=Xe(ll,i);w(!(this.isOwedASlot&&zh(a)),"Skipped"),this.isOwedASlot=!1;let c=sh(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[f.tenure]];s=c.tip,w(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),b=f.class!=="Message"&&
f.class!=="Purge"&&!zh(a),y={stream:h,position:Ue(u,d),index:d,id:m,header:f,settingsRoot:g,isSkippable:b,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:Ue(u,0n)+a.purge};let{content:x}=a.
entry;if(x.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;w(k&&x.first_lost===Ue(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...y,entry:a.entry,purge:a.kind==="Full"?null:Ue(u,0n)+a.purge}});
return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(w(e.version>=vr&&e.version<=bn,"Malformed"),w(Yu(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&
w(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),w(!_s(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];w(n.position===t.position&&n.previous===t.previous,
"Seal"),w(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n}){let[s,o]=[[],new Bt(t.slots)],i=th(this.chain.group,e,t.opening);for(let c of gf(new Bt(n),1/0)){w(c,"Malformed");let f=Xe(
oc,c),l=Math.min(Number(f.positions.start-i.tree.size),M.slots+1),u=this.linkEach(i,[...gf(o,l)],M.slots-s.length);s.push(...u.commits),i=this.skip(u.tip,f,"Messages")}let a=this.link(i,o.take(o.left),
M.slots-s.length);return{tip:a.tip,commits:[...s,...a.commits],lastRun:i}}span(e,t,n=new Uint8Array){let{tip:s,commits:o}=this.walk(e.stream,{span:t,skips:n});return w(e.tree.descendsFrom(s.tree,t.closing),
"Head"),o}single(e,t){let[n,...s]=this.span(e,t);return w(n&&s.length===0,"Shape"),n}justify(e,t,n,s){w(n.purges.length<=s.length,"Shape");let o=n.purges.map(i=>this.single(e,i));yf(s,o);for(let i of o)
i.settingsRoot===e.roots.settings&&wf(i,t);return o}warrant(e,t,n,s){qh(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,entry:o})}async finish(){let{group:e}=this.chain,t=new Set,n=this.
signed.flatMap(({stream:s,entry:o})=>o?Kh(o,fr(e,s,o),t):[]);return w(await Go(n),"Author"),ih}};function yf(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;
let s=t.get(n.purge-(n.position-n.index));w(s&&Vh(s,n),"Withheld")}}function Wh(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Fi(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function cn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Fi(r,e){return e.header.class==="Message"&&Vh(r,e)}function Vh(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&S.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,
end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function xf(r,e){let{members:t}=r.roots,n=r.tree.size-r.messages-t;return{head:Is(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function ji(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.want:
null}async function Fs(r,e,t,n){let{operation:s}=e,o=ji(s);w(n.kind==="Snapshot"&&(s.kind==="Open"||o),"Shape");let i=Mt(r,S.ask(e),n.statement),{heads:a}=i.value,c=i.value.verdicts.at(-1),f=c?.kind===
"Pages"?c.value:null,l=i.value.verdicts.slice(0,f?-1:void 0),u=l.at(-1),h=new Map(u?.kind==="Returns"?u.value:[]);u?.kind==="Returns"&&l.pop();let d=s.kind==="Open",m=new Map((d?s.wants:o?[o]:[]).map(
v=>[v.stream,v]));w(l.length===(d?s.joins.length:0),"Shape");let g=l.map(v=>(w(v.kind==="Joined"||v.kind==="Refused","Shape"),v.kind==="Refused"?Sr(v.value):null));w(new Set(a.map(v=>v.stream)).size===
a.length&&n.streams.length===a.length,"Shape"),d?w((a[0]?.stream??r.group)===r.group,"Shape"):w(a.length===1&&a[0]?.stream===o?.stream,"Shape");let p=new Nr(r),b=0,y=n.streams.map((v,U)=>{let{tip:H,commits:X}=mg(
r,p,v,a[U]),K=m.get(H.stream);w(li(v.settings)===H.roots.settings&&Ir(...v.settings.namings),"Settings");let z=new nn(v.settings.losses,Ue(r.current,0n));w(z.fits(H.tree.size),"Settings");let Y=gg(e.user,
H,v),Z=s.kind==="Members"?s.users.map(J=>S.mapPath(J)):null,$=Z?an(Er,v.membership,H.roots.roster,Z,Ts):[];w($?.every(([,J])=>Ir(J.naming)),"Rows");let W=h.get(H.stream);w(W===void 0||Y.floor<=W&&W<Y.
joined,"Membership");let I=d&&(H.stream===r.group||(K?.known??null)!==null)?yg(r,p,H,v):null;xg(H,Y,v,t.get(H.stream));let C=X??(v.page?p.span(H,v.page.span,v.page.skips):[]),V=v.page?p.justify(H,v.settings,
v.page,C):[];new er().checkPage(r,{state:{tip:H,settings:v.settings},member:Y,page:C});for(let J of C)wg(r,J,e.user,Y,v.settings),w(J.position===z.position(J.index),"Seal");return(v.page||b<M.pagesWeight)&&
bg(C,K?.window??lr(0),Y.floor,H.tree.size),p.warrant(H.stream,Y,[...C,...V],v.warrants),v.page&&(b+=pg(v.page)),{tip:H,settings:v.settings,member:Y,rows:$??[],numbering:z,seal:I,page:C}});w(hg(y.map(({
page:v})=>v))===f,"Pages");let x=await p.finish(),k=y.map(({tip:v,settings:U,member:H,rows:X,numbering:K,seal:z,page:Y})=>({state:xf(v,U),member:H,rows:X,numbering:K,firstJoined:h.get(v.stream)??H.joined,
seal:z&&x(z),page:Y.map(Z=>x(dg(Z,K)))})),O=k.length===Gr;return{statement:i,refusals:g,streams:k,mayOmitCircles:O,disputed:[]}}function Gh(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);
return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function hg(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),me(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??
o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?S.pages(e):null}function dg(r,e){return r.purge===null?r:{...r,
purge:e.position(me(r.purge))}}function pg({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function mg(r,e,t,n){let s=i=>{w(i&&Yt(pt(i),n),"Head"),w(sn(i)===r.
current.number,"Tenure")};if(t.head){let{header:i,peaks:a,roots:c}=t.head;return s(i),{tip:ef(r.group,i,Xt.EMPTY.fill(i.position,a),c)}}w(n&&t.page?.span.closing.length===0,"Head");let o=e.walk(n.stream,
t.page);return s(o.commits.at(-1)?.header),o}function gg(r,{roots:e,tree:t},{settings:n,membership:s}){let o=S.mapPath(r),i=an(Er,s,e.roster,{first:o,last:o},Ts)?.[0]?.[1];w(i&&Ir(i.naming)&&i.floor<=
i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return w(a===null||a>i.joined||i.floor===a,"Membership"),i}function wg(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.
number];if(o===n.joined)w(i.time===n.joined_at&&cn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;w((a?.kind==="Create"?a.history:h)==="Full","M\
embership")}let f=e.position>=Ue(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];w(l===i.tenure>=c&&u===sn(i)>=c,"Seal")}function yg(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return w(s.seal===
null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return w(a.class==="Seal"&&sn(a)===o&&a.position===s.seal,"Seal"),i}function xg(r,e,{known:t},n){
if(!n||(w(n.position<r.tree.size,"Rollback"),n.position<e.floor||Yt(Is(r),n)))return;w(t&&n.position<r.tree.size-1n&&Yt(pt(t.header),n),"Fork");let s=Xt.EMPTY.fill(n.position,t.peaks);w(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function bg(r,e,t,n){let{start:s,end:o}=Fn(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){w(s===o,"Range");return}
w(Ls(e)||a-i+1n===BigInt(r.length),"Skipped"),w(s<=i&&a<o,"Range"),w(Bs(e)?i===s:a===o-1n,"Range"),w(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function bf(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:g})=>g===s),[i,{stream:a}]=[o(r.page),n],c=i&&cn(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,g,p)=>{let{
statement:b,streams:y}=await Fs(m,g,new Map(f===e.breaks?[[a,n]]:[]),p),x=o(y[0]?.page??[]),k=x&&cn(x,g.user);return w(k!==null,"Membership"),{statement:b,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new ce("NoAccess");return h.answer.admitter}var qi={alone:1e4,relayed:6e5};function vg({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=qi;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function Xh(r,e){let[t,n]=[vg(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Yh(r,e){let t=e-r*1e3;return Math.abs(t)<qi.alone?Math.max(t,0):null}function Zh({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>S.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,S.vouchLeaf(t));return o.has(t)?[r,S.vouch({witness:r,time:e,root:a}),s]:null}var $i=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Ki()}};function Ki(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var kg=1e3,Jh=["Soon","One","Now"],Eg=1e4,Qh={least:30,most:3600},ed=T({first:B,last:B});function td({first:r,last:e}){return Math.min(Math.max(e-r,Qh.least),Qh.most)}function Sg(r,e){return{first:r?Math.
max(r.first,e-2*td(r)):e,last:e}}function Ag(r){let e=Ki()-r.last;return e>=0&&e<td(r)}var js=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},zi=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Jh):[]).map(({server:a})=>a).slice(0,Oo);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Jh).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?Yh(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Zh(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Go(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Hn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(kg,n/2),s);let[{silences:i},a]=[this.directory,Ki()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,Sg(i.get(c),a));this.answered=new js}heard(e,t){this.asked.
set(e,{at:new js(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(Xh(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new js,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=Qt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),Eg,He(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&Ag(s))&&(o.awaited=a),this.asked.set(e,o)}};var rd=5,nd={group:E,chain:zt,hints:_(ze)},sd={...nd,heads:_(Us),receipts:_(Us),cursors:_(pe(E,uh))},od={...sd,isResumed:qe,left:_(pe(E,N))},id={...od,own:_(E),statements:_(he(Vr)),unused:B,silences:_(
pe(R,ed))},ad=T({...id,losses:Rh}),Og=T(id),cd={numberings:[],aside:[],own:[]},Mg=T(od),Tg=T(sd),Rg=T({...nd,heads:_(Sn),cursors:_(pe(E,N))});function kf({heads:r,receipts:e,own:t,statements:n}){let s=new Map(
n.flatMap(a=>ur(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function fd(r){
return In.encode(ue(pe(ot,ad),[rd,{...r,unused:0}]))}function Ef(r){try{let e=In.decode(r.trim());if(e[0]===rd)return Xe(ad,e.subarray(1));if(e[0]===4)return{...Xe(Og,e.subarray(1)),losses:cd};if(e[0]===
3)return vf(Xe(Mg,e.subarray(1)));if(e[0]===2){let t=Xe(Tg,e.subarray(1));return vf({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Xe(Rg,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i===
"Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=t.cursors.map(([i,a])=>[i,dr(a)]);return vf({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("thi\
s is not a saved group, or it is from another version")}function vf(r){return{...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],losses:cd}}function Sf(r){return r instanceof Re&&["Rollback","Fork"].includes(r.failure)}function ld(r,e){return r instanceof le&&Hr(r.errors).some(t=>t instanceof Re&&t.failure===e)}function Af(r){return r instanceof
De||r instanceof le&&Hr(r.errors).some(Sf)}var qs=class extends Error{};async function ud(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;sn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new qs;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function hd({value:r,signature:e}){let t=cc(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??at),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Wi=2*Gr,_g=3*Wi;function dd(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-Wi))Of(r,[o]);for(let o of s.slice(0,-Wi))Of(r,o);Bg(r,s.slice(-Wi))}function pd(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&dt(o,S.statement,s)?hd(s):null)}n.statement=t.get(s)?.(n)??s}}}function Bg(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=_g||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);Of(r,s),r.add({stream:o.stream,position:o.position,
id:at,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function Of(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var Gn=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await Ot(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
le?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Lg=1e3,Ig=1e3,wd=lr(0),md={joins:[],tail:null,expected:[],windowOf:()=>wd},Gi=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=M.
slots;constructor(e,t=new Kn){this.requester=e,this.cursors=t,this.checks=new Gn(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=kf(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[kf(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===pr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!Af(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);Bs(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!Vi(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await bf(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(md,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,Qc(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new le(
[new Qe("the group's authority",new Re("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=Fn(t,0n,o+1n).start||this.admitted.get(s)===a||(await bf(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,pr).length<Oh?null:s.oldestWindow(e,i,pr)};try{return await this.readReceipts(
e,pr,o,t,n)}catch(i){if(!Vi(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(md,{signal:t})).hangUp(),await this.readReceipts(e,pr,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,Rt(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new ce("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,M.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/M.bodyBytes);if(!(f instanceof le)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),Lg)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=Rt(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),g=m.at(-1);if(!g)return;yield m,a=g.position+1n}}async members(e,t,n){let s=new Map;for(let o=0;o<
t.length;o+=M.namedUsers){let i=t.slice(o,o+M.namedUsers),a=()=>({kind:"Members",want:this.want(e,wd),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.answer.streams[0];await this.
checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=at;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:Ig},[i,{breaks:a}]=[this.heads.get(e),this.requester],
c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=Ih(d,m,t,g);return a===this.requester.breaks&&gd(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(
d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.
add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=at;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offe\
rs",after:t},Hh,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.
requester;if(!s||!Af(e))throw e;n&&this.checkUndisputed(n),ld(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[
...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof De?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},Nh,{signal:t});return p(),g.answer.seal}},d=0n;try{for(let m of c.filter(
g=>g.stream===u)){d=m.position;let g=await ud(m,h);if(!g)continue;let p=c.map(b=>b.tenure===m.tenure?o.beyondSeal(s,b,g):null);f.push(new De(p.find(Boolean)??null)),this.giveUp(m,Rt(m.position,g.position),
i.heads.get(u));break}}catch(m){if(Vi(m))continue;if(m instanceof qs){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.
every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new De(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new De(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=Gh(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,pr);
return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Fs(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!Vi(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Ue(i,0n))}snapshot(e,t){
let n=e(),s=ji(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:x})=>!n.disputed.has(x),
i=()=>({operation:e(),held:new Map([...this.heads].filter(([,x])=>o(x))),promised:s.all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.
breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(x,k,O)=>{try{let v=await Fs(x,k,c,O);return gd(f,v.statement.value.heads),h.set(v,O),v}catch(v){throw Sf(v)&&n.keepProof(
x,c,O),v}},m=await this.requester.ask(u,d,t),{chain:g}=m.value,p=a.kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:b}=p;try{let x=ji(a);x&&this.checkUndisputed(x.stream);let k=p.
streams.flatMap(({page:O})=>O);n.record(g,b,k);for(let O of p.streams)n.hindsight.checkPage(g,O)}catch(x){throw m.hangUp(),x instanceof Re?new le([new Qe("the group's authority",x)]):(n.keepProof(g,c,
h.get(m.value.answer)),x)}let y=a.kind!=="Open"||this.hasRoomFor(b.value.heads);for(let{state:x,member:k,page:O,numbering:v}of p.streams){let{survivors:U,rewind:H}=this.requester.losses.follow(g,x.head.
stream,v);for(let K of U)s.add(K);if(H!==null&&this.cursors.rewind(x.head.stream,H),!y&&x.head.stream!==g.group&&!this.has(x.head.stream))continue;let X=c.get(x.head.stream);this.hide(x.head.stream,k.
floor),s.trees.set(x.head.stream,x.tip.tree),this.hold({...x.head,tenure:g.current.number,statement:b},X&&X.position>=k.floor?X:void 0,O)}if(a.kind==="Open"){let x=new Set(p.streams.map(({state:k})=>k.
head.stream));for(let{stream:k}of[...c.values(),...f])x.has(k)||this.hide(k,pr)}return dd(s,g.group),pd(s,g),{...m,value:{answer:p,chain:g,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.
requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=Gr}};function Vi(r){return r instanceof ce&&r.refusal==="NoAccess"}function gd(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)w(s<=(t.get(n)??s),"Rollback")}async function yd(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw Jt(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await Cg(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw Jt(n.addressed,s);o=await Hg(r,e,n)}return o||e.dismiss(
n),o}async function Cg(r,e,{position:t,addressed:n}){let s=Un(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,Ue(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof ce&&o.refusal==="NoAccess"))throw o}return!1}async function Hg(r,e,t){
let{stream:n,entry:s}=t.addressed,o=Mf(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==hi&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw Jt(i,c);return c}function Mf(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}function we(r,e){return r<<e|r>>>32-e}function Tf(r,e,t,n,s){let o=lc(r,e,!1);if(e&&(Or(o,t)||Or(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Or(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var xd=4194304,vt=1/4194304,Ng=1/4294967296;function bd(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*vt),r[e+o]=i-t*xd}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*vt),r[e]=s-t*xd;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function Ug(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,bd(r,12)}function Rf(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],b=r[14],y=r[15],x=r[16],k=r[17],O=20*l,v=20*u,U=20*h,H=20*
d,X=20*m,K=20*p,z=20*b,Y=20*y,Z=20*x,$=20*k;for(let W=0;W<t;W+=8){let A=e[W],I=e[W+1],C=e[W+2],V=e[W+3],J=e[W+4],re=e[W+5],te=e[W+6],be=e[W+7];n+=A&4194303,s+=(A>>>22|I<<10)&4194303,o+=(I>>>12|C<<20)&
4194303,i+=C>>>2&4194303,a+=(C>>>24|V<<8)&4194303,c+=V>>>14|262144;let Be=J&4194303,Ke=(J>>>22|re<<10)&4194303,Le=(re>>>12|te<<20)&4194303,Fe=te>>>2&4194303,tt=(te>>>24|be<<8)&4194303,Ge=be>>>14|262144,
kt=n*g+s*$+o*Z+i*Y+a*z+c*K+Be*f+Ke*X+Le*H+Fe*U+tt*v+Ge*O,rr=n*p+s*g+o*$+i*Z+a*Y+c*z+Be*l+Ke*f+Le*X+Fe*H+tt*U+Ge*v,xr=n*b+s*p+o*g+i*$+a*Z+c*Y+Be*u+Ke*l+Le*f+Fe*X+tt*H+Ge*U,qr=n*y+s*b+o*p+i*g+a*$+c*Z+Be*
h+Ke*u+Le*l+Fe*f+tt*X+Ge*H,hn=n*x+s*y+o*b+i*p+a*g+c*$+Be*d+Ke*h+Le*u+Fe*l+tt*f+Ge*X,dn=n*k+s*x+o*y+i*b+a*p+c*g+Be*m+Ke*d+Le*h+Fe*u+tt*l+Ge*f,pn=kt*vt|0,mn=rr*vt|0,gn=xr*vt|0,wn=qr*vt|0,Ma=hn*vt|0,Ta=dn*
vt|0,Gs=(kt&4194303)+Ta*20,Xs=(rr&4194303)+pn,Ys=(xr&4194303)+mn,$r=(qr&4194303)+gn,ye=(hn&4194303)+wn,xe=(dn&4194303)+Ma;n=(Gs&4194303)+(xe>>>22)*20,s=(Xs&4194303)+(Gs>>>22),o=(Ys&4194303)+(Xs>>>22),
i=($r&4194303)+(Ys>>>22),a=(ye&4194303)+($r>>>22),c=(xe&4194303)+(ye>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function Xi(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,b=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),x=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),O=r[4]+((n>>>24|s<<8)&4194303),v=r[5]+(s>>>14|o),U=b*i+y*p+x*g+k*
m+O*d+v*h,H=b*a+y*i+x*p+k*g+O*m+v*d,X=b*c+y*a+x*i+k*p+O*g+v*m,K=b*f+y*c+x*a+k*i+O*p+v*g,z=b*l+y*f+x*c+k*a+O*i+v*p,Y=b*u+y*l+x*f+k*c+O*a+v*i,Z=U*vt|0,$=H*vt|0,W=X*vt|0,A=K*vt|0,I=z*vt|0,C=Y*vt|0,V=(U&4194303)+
C*20,J=(H&4194303)+Z,re=(X&4194303)+$,te=(K&4194303)+W,be=(z&4194303)+A,Be=(Y&4194303)+I;r[0]=(V&4194303)+(Be>>>22)*20,r[1]=(J&4194303)+(V>>>22),r[2]=(re&4194303)+(J>>>22),r[3]=(te&4194303)+(re>>>22),
r[4]=(be&4194303)+(te>>>22),r[5]=(Be&4194303)+(be>>>22)}function _f(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&Ug(r)}function vd(r,e,t,n){bd(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let b=-u,y=~b;s=s&y|l&b,o=o&y|h&b,i=i&y|d&b,a=a&y|m&b,c=c&y|g&
b,f=f&y|p&b;let x=0;for(let k=0;k<4;k++){x=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(x*Ng);let v=x|0;t[n+k*4]=v,t[n+k*4+1]=v>>>8,t[n+
k*4+2]=v>>>16,t[n+k*4+3]=v>>>24}}function $s(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],b=e[7],y=s,x=t[0],k=t[1],O=t[2],v=i,U=a,H=c,X=f,K=l,z=u,Y=h,Z=d,$=m,W=g,A=p,I=b,C=y,V=x,J=k,
re=O;for(let be=0;be<o;be+=2)v=v+K|0,C=we(C^v,16),$=$+C|0,K=we(K^$,12),v=v+K|0,C=we(C^v,8),$=$+C|0,K=we(K^$,7),U=U+z|0,V=we(V^U,16),W=W+V|0,z=we(z^W,12),U=U+z|0,V=we(V^U,8),W=W+V|0,z=we(z^W,7),H=H+Y|0,
J=we(J^H,16),A=A+J|0,Y=we(Y^A,12),H=H+Y|0,J=we(J^H,8),A=A+J|0,Y=we(Y^A,7),X=X+Z|0,re=we(re^X,16),I=I+re|0,Z=we(Z^I,12),X=X+Z|0,re=we(re^X,8),I=I+re|0,Z=we(Z^I,7),v=v+z|0,re=we(re^v,16),A=A+re|0,z=we(z^
A,12),v=v+z|0,re=we(re^v,8),A=A+re|0,z=we(z^A,7),U=U+Y|0,C=we(C^U,16),I=I+C|0,Y=we(Y^I,12),U=U+Y|0,C=we(C^U,8),I=I+C|0,Y=we(Y^I,7),H=H+Z|0,V=we(V^H,16),$=$+V|0,Z=we(Z^$,12),H=H+Z|0,V=we(V^H,8),$=$+V|0,
Z=we(Z^$,7),X=X+K|0,J=we(J^X,16),W=W+J|0,K=we(K^W,12),X=X+K|0,J=we(J^X,8),W=W+J|0,K=we(K^W,7);let te=0;n[te++]=i+v|0,n[te++]=a+U|0,n[te++]=c+H|0,n[te++]=f+X|0,n[te++]=l+K|0,n[te++]=u+z|0,n[te++]=h+Y|0,
n[te++]=d+Z|0,n[te++]=m+$|0,n[te++]=g+W|0,n[te++]=p+A|0,n[te++]=b+I|0,n[te++]=y+C|0,n[te++]=x+V|0,n[te++]=k+J|0,n[te++]=O+re|0}var gr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),mt=new Uint32Array(8),$t=new Uint32Array(3),Ur=new Uint32Array(4),Pg=Ur.subarray(1),Pr=new Uint8Array(64),Ne=new Uint32Array(Pr.buffer),
_d=new Uint8Array(4096),kd=new Int32Array(_d.buffer),wr=new Float64Array(18),fn=new Uint32Array(4),Bf=new Uint8Array(16);function et(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Dg=4294967294*64;function Ed(r){if(r>Dg)throw new Error("arx: counter overflow")}function Sd(r,e,t){r.length!==32&&ct(r,32,"arx key");for(let n=0;n<
8;n++)mt[n]=et(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Ur[n]=et(e,n*4);$s(gr,mt,Pg,Ne,Ur[0]),mt[0]=Ne[0]-gr[0]|0,mt[1]=Ne[1]-gr[1]|0,mt[2]=
Ne[2]-gr[2]|0,mt[3]=Ne[3]-gr[3]|0,mt[4]=Ne[12]-Ur[0]|0,mt[5]=Ne[13]-Ur[1]|0,mt[6]=Ne[14]-Ur[2]|0,mt[7]=Ne[15]-Ur[3]|0,$t[0]=0,$t[1]=et(e,16),$t[2]=et(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");$t[0]=et(e,0),$t[1]=et(e,4),$t[2]=et(e,8)}}function Ad(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(Wt&&((r.byteOffset|e.byteOffset)&3)===0){let i=fs(r),a=fs(e),c=n/4;for(let f=0;f<
c;f+=16,s++){$s(gr,mt,$t,Ne,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^Ne[l]}}else for(let i=0;i<n;i+=64,s++){$s(gr,mt,$t,Ne,s),Wt||us(Ne);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Pr[a]}let o=t-n;if(o>0){$s(gr,mt,
$t,Ne,s),Wt||us(Ne);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Pr[i]}}function Od(r){let e=r.length,t=0;if(e>=128&&Wt){let o=e-e%32;if((r.byteOffset&3)===0)Rf(wr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);_d.set(r.subarray(t,t+i)),Rf(wr,kd,i>>>2),t+=i}kd.fill(0)}}let n=e-e%16;for(;t<n;t+=16)Xi(wr,et(r,t),et(r,t+4),et(r,t+8),et(r,t+12));let s=e-n;if(s>0){Ne.fill(
0,0,4);for(let o=0;o<s;o++)Pr[o]=r[n+o];Xi(wr,et(Pr,0),et(Pr,4),et(Pr,8),et(Pr,12))}}function Md(r,e,t,n,s){let o=e?e.length:0,i=Wt&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)fn[a]=et(s,16+a*4)>>>
0;_f(wr,et(s,0),et(s,4),et(s,8),et(s,12),i)}else $s(gr,mt,$t,Ne,0),fn[0]=Ne[4],fn[1]=Ne[5],fn[2]=Ne[6],fn[3]=Ne[7],_f(wr,Ne[0]|0,Ne[1]|0,Ne[2]|0,Ne[3]|0,i);o>0&&Od(e),r.length>0&&Od(r),Xi(wr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),vd(wr,fn,t,n)}function Td(r){mt.fill(0),$t.fill(0),Ur.fill(0),Ne.fill(0),wr.fill(0),fn.fill(0),r&&Bf.fill(0)}function Rd(r){return r===
void 0?void 0:ct(r,void 0,"AAD").subarray(0,r.length)}function Fg(r){return(e,t,n,...s)=>(hs(s,!0),{encrypt(o,i){let a=Rd(n),c=o.length;Ed(c);let f=Tf(c+16,i,e,t,a),l=f.subarray(0,c);try{Sd(e,t,r);let u=o;
return i&&Or(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),Ad(u,l),Md(l,a,f,c),f}finally{Td(!1)}},decrypt(o,i){let a=Rd(n),c=o.length-16;Ed(c);let f=Tf(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(Sd(e,t,r),Md(l,a,Bf,0),!_o(u,Bf))throw new Error("invalid tag");let h=l;return i&&Or(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),Ad(h,f),f}finally{Td(!0)}}})}var Bd=Bo({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},Fg(!1));var jg="00".repeat(64),qg=pe(E,_($e));function Zi(r){return{...r,entries:r.entries.slice(0,1)}}var Yi=class{to;#e;#t;constructor(e,t=new At){this.to=e,this.#e=t.public;try{let n=Qr.utils.toMontgomerySecret(
Ie(t.exportSeed()));this.#t=je(cu.getSharedSecret(n,Qr.utils.toMontgomery(Ie(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Zi(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:jg}}:c),s=ue(qg,[S.submit({...e,entries:n}),t]),o=S.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Bd(Ie(o),new Uint8Array(12)).
encrypt(Et(ue(B,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function Ld(r,e,{head:t,known:n,page:s}){let o=s&&$g(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[pt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function $g(r,e,t){try{let{commits:n,lastRun:s}=new Nr(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Id(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Re)return null;throw n}}function Id(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Cd({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Xt.EMPTY.fill(r.position,e),Xt.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(pt(r).id).descendsFrom(
Id(a,s),o)}function Ji({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Hd(r){let e=Xe(Ar,r),t=zn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return w(m&&g,"Signatur\
e"),w(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[wi(t,e.first),
wi(t,e.second)],d=e.kind==="Fork"?Kg(u,h):zg(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return w(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:Ue(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=wi(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;w(a.kind==="Seal","NoConflict");let c=fr(t.group,o,i);w(i.author===t.tenures[s]?.
key&&wt(i.author,c,i.signature),"Signature");let f=ur(n).find(u=>u.stream===o&&u.position>a.position);w(f,"NoConflict");let l=Ue(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function Kg(r,e){let t=ur(e);return ur(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function zg(r,e,t){let n=pt(t.header),s=e.value.heads.some(o=>Yt(o,
n))&&Cd(t);return ur(r).find(o=>s&&Ji(t,o))}var Wg=4096,Qi=class{receipts=new Ti;disputed=new Map;hindsight=new er;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of ur(t))this.note(e,o,s,t);for(let o of n)this.note(e,
Di(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=Wg)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...pt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:ue(Ar,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?Ld(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Ji(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=ue(Ar,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Hd(
l).tenures};return}catch(u){if(!(u instanceof Re))throw u}}}clear(){this.hindsight=new er;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new er,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new De(m&&o?ue(Ar,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var Nd=120,Ud=2;function ea(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var ta=class r{user;directory;router;sealer;ledger=new Qi;losses=new _i;time=new $i;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Nd}isStale({entry:e}){
return e.deadline<this.time.guess()+Nd/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=o==="Open"||o==="Heads"?"live":"history";for(let a=0;;){let c=await this.exchange(i,n,h=>{let{
ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||Ch(p)||p.value.value.verdicts[0]?.kind==="Seal"||p.value.value.verdicts[0]?.kind==="Own"||o===
"Heads"&&p.value.value.verdicts.length===0){let x=await t(g,d,p);return{statement:x.statement,value:x}}let{statement:b,verdict:y}=yi(g,d,p);if(w(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new ce(
y.value);return{statement:b,refusal:Sr(y.value)}}}}),{answer:f,chain:l}=c.value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};
if(c.hangUp(),u&&"refusal"in f&&(!ea(f.refusal)||++a>Ud))throw new ce(f.refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return bo((await this.verdictsOn(
[e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?Zi(e):(this.sealer?.to!==t&&(this.sealer=new Yi(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){
let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.homeToBring(e,f),u={...this.address(f),nonce:cr(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.
length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(f)?this.seal(u):u},verify:(d,m)=>ah(d,h(m)?Zi(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(
i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,
Ue(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.
key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:f,verify:(u,h)=>(l(h)?yi:xi)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Sr(o.
value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:nc(o,"WrongKey"),mayRead:!i};if(!ea(i)||t===Ud)throw new ce(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){
(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>yi(
s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=cr(16),c=S.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,
via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"Ask",ask:o.signed(S.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>Xu(s.content)===n?.
server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.
attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.
set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=Mi(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.
kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)
return null;if(!p||m.kind==="Chain")throw new Zt;return{answer:await t(p,m),chain:p,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.
length<=M.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Vg=r=>["Lied","Declined"].includes(`${bi(r)}`),ra=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await Lr(M.idleStatusRepeatMs+M.statusPeriodMs,t);let{outcome:o}=await Qt(s,Gt(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await Qt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Lr(M.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await Qt(a=>this.time(e,{...a,isInterim:s},t),t,He());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.sourceLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await Qt(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?Vg(m):!!tf(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await Qt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Gt(0),He()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var na=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new Wn)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new Qe(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof le))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new Qe(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new Qe(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof Wn)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new Qe(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new Qe(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=bi(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var Gg=1.5,sa=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new ra(this),this.corroboration=new zi(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?Gg:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new na(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>bt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return vi(i,
t.length>0?t:a?e:[])}};function Dd(r,e,t){let[{content:n,annex:s},o]=[e,Ii(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Xc(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Xc(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Pd({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Pd(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return w(h.length<=M.records,"Settings"),{...u,format:Math.max(u.format,it),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Pd(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),w(Iu(n),"Se\
ttings"),{...r,keys:n}}}}async function Fd(r,e,t,n){w(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);w(a,"Shape");let c=gi(r,n.statement);w(o===null,"OtherRequest");let f=new Nr(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let b=f.link(u,p.value,M.slots-l.length);for(let y of b.commits)wf(y,h),y.entry&&(h=Dd(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=b.tip}else u=f.skip(u,p.value,e);w(li(h)===u.roots.settings,"Settings")}w(!f.isOwedASlot,"Skipped"),w(s.length===1&&Yt(Is(u),s[0]),"Head"),w(i>=d,"Tenure"),yf(l),w(Ir(...h.namings),
"Settings"),new er().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=Wh(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:xf(
u,h)}}var Lf=1e4,Xg=2e3,oa=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Lf*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+qi.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof De)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof De)throw s.error;if(!(s.error instanceof le))return null;this.isAnswered=!1;continue}if(Yg(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Lf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new qn;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>Lf&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:Xg}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+M.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},xi,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof De)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function Yg({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function jd({floor:r,first:e,joined:t,end:n},s,o,i){return typeof s=="object"?{kind:me(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:nf(mh(s,r),n)}:s!==void 0?{kind:"Entered",cursor:dr(s>n?
t:hr(s,r))}:o?{kind:"Entered",cursor:dr(Rt(i,e))}:{kind:"First",cursor:dr(i)}}var If={least:16,most:200,together:256},ia=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?lr:Ju)(t.screen??50),this.spotChecks=new oa(e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;
let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){
this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:l})=>l)],i=0,a=l=>{i+=l},c=l=>n.open({joins:e,tail:this.mode,expected:o,
windowOf:l},{...t,signal:this.round.signal,heard:a}),f=await c(l=>this.windowOf(l)).catch(l=>{if(!(l instanceof le)||i<M.bodyBytes)throw l;return c(u=>({...this.windowOf(u),count:0}))});this.opened=f,
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let l of Ls(this.screen)?f.value.answer.streams:[]){let{stream:u}=l.state.head;this.cursors.
get(u)||this.screens.set(u,await this.wholeScreen(l))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=Qu(this.screen,s.length,
s.filter(({header:f})=>f.class==="Message").length),i=s[0]?.position??Xn(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof ce)||qd(f))throw f});if(c?.page.at(-1)?.index!==me(i)-1n)return s;s=[...c.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.
map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a)}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{
this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.
floor(If.together/this.cursors.count),s=Math.min(Math.max(n,If.least),If.most),o={start:me(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:pi}:
{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?
!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[i.stream,{start:0n,
end:0n}]));n!==this.breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},f=0n]=[i.head,this.
delivered.get(i.head.stream)],l=a.keptBefore(Rt(f,this.cursors.get(c)?.messages??f));me(l)!==me(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{kind:"Lost",stream:i,
...a}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=
yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,dh(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){
if(qd(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Lr(Nn(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:c}of e.streams)this.followed.set(c.head.stream,c);for(let[c]of o.saved().cursors)this.followed.has(c)||(yield()=>this.remove(c));let i=e.streams.map(c=>({view:c,...this.start(c)})),a=({view:c,cursor:f})=>{
let{stream:l}=c.state.head;o.progress(l)===void 0?o.move(l,f):n===this.parts.directory.breaks&&o.move(l,this.start(c).cursor)};for(let c of i.filter(({kind:f})=>f==="Returned"))yield()=>(a(c),{kind:"S\
treamRemoved",stream:c.view.state.head.stream});yield()=>(i.forEach(a),{kind:"Snapshot",snapshot:e}),yield*this.announce();for(let{view:c,cursor:f}of i){let[{state:l,numbering:u},h]=[c,this.screens.get(
c.state.head.stream)],d=this.nextOf(f);if(!(this.mode==="Heads"&&!(h?.[0]&&h[0].position<=d))){for await(let m of this.backlog(c,h??c.page,d)){let[g,p]=[d,m.at(-1)];if(!p||this.wouldSkip(p.stream,g))return!1;
yield()=>this.deliver(s,m,l,g,p),d=u.renumbered(p.position+1n)}if(d<Xn(c))return!1}}return i.some(({view:c})=>this.wouldSkip(c.state.head.stream,Xn(c)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=l=>s.position(l),c=Ls(this.screen)?this.screens.get(o)?.[0]?.position??Xn(e):a(Fn(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),
first:a(e.firstJoined),joined:a(n.joined),end:Xn(e)};return jd(f,gh(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,
h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),Xn(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=p=>cn(p,c)||p.entry&&
Jc(p.entry)===c,l=t.filter(p=>this.mode==="Full"||!p.isSkippable||f(p)),u=this.cursors.get(i)??dr(s),h=hh(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.
notePurges(l);let d=({header:p})=>p.class==="Message"||p.class==="Purge",m=new Set(l.filter(p=>ph(u,h,p.position,d(p)))),g=l.filter(p=>!m.has(p)&&!d(p)&&!p.isSkippable);return{kind:"Commits",stream:i,
commits:[...m],notices:g,end:a+1n,state:n}}remove(e){return this.followed.delete(e),this.cursors.move(e,this.cursors.get(e)?.messages??this.cursors.progress(e)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){
let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.
wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await Hn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){
let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?M.idleStatusPeriodMs:
M.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new lt(
f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"\
Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(
f.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Fd(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.
check(l,h);let g=(this.followed.get(m)??d).head,[p,b]=[Ue(l.current,g.position+1n),Ue(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.
find(({entry:x})=>x&&Jc(x)===o.key.public);if(this.wouldSkip(m,p))return;if(y){let x=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver("Full",x,d,p,y),this.spotChecks.noteRemoval(Di(y)),yield()=>this.remove(
m)}else p<=b&&(yield()=>this.deliver(this.mode,h,d,p,{stream:m,position:b}))}}};function Xn({state:r,numbering:e}){return e.position(r.head.position+1n)}function qd(r){return r instanceof ce?r.refusal!==
"NoAccess":[yt,Pt,De].some(e=>r instanceof e)}var Zg=16,Ks={ms:1e3,leastBytes:65536,mostBytes:983040},aa=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Ks.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=ue(It,e),c=je(no(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=Zg)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===M.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof le&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*Ks.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,Ks.leastBytes),Ks.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Pt))this.fail(this.
overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){this.requests.
delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;return e>t?null:
[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(({call:i})=>n.
has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Ks.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var $d=5,yr=class r{id;parts;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){this.id=t,ue(E,t);for(let f of n)ue(ze,f);let o=new Bi(e,t,f=>rf(this.parts,f).length>0);o.expect(
0,n),o.want(s);let i=new sa(e,o,(f,l)=>a.askTime(f,l)),a=new ta(e,o,i);this.timing=new Gn(e.timeLimitMs),this.writes=new aa({makeRoom:(f,l,u)=>this.parts.reader.makeRoomForReceipt(f,l,u),send:(f,l,u)=>a.
submit(f,{signal:l,limitMs:u},!0)},e.timeLimitMs);let c=new Kn;this.parts={user:e,directory:o,requester:a,reader:new Gi(a,c),cursors:c},o.crossed=(f,l)=>this.parts.reader.crossLoss(f,l)}static restore(e,t){
let n=Ef(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.
losses.merge(n.losses),a.merge(n),s}save(){let{directory:e,reader:t,cursors:n}=this.parts;return fd({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.
parts.requester.losses.saved()})}merge(e){let t=Ef(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){
if(i instanceof Cr||i instanceof Zt)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);s.merge(t.losses),
n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.
directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.
locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??He()),!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new At(i),c=a.sign(S.admission({group:this.id,
stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.signNow(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,
s)}resume(e={}){return this.follow(e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(He())}read(e,t){return this.parts.reader.read(e,t,He())}pages(e,t=0n,n=2n**
53n){return this.parts.reader.pages(e,t,n,He())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,He(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>
0&&(yield o)}}async members(e,t){for(let n of t)ue(R,n);return this.parts.reader.members(e,t,He())}list(e,t){return this.parts.reader.list(e,t,He())}async own(e,t){let{value:n,hangUp:s}=await this.parts.
requester.ask({kind:"Own",stream:e,from:t},ch,{signal:He()});return s(),n.answer.own}offers(){return this.parts.reader.offers(He())}lost(){return this.chain?this.parts.requester.losses.lost(this.chain):
[]}repeat(e){return yd(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.parts.user,{later:s,mayRead:o}=await this.
parts.requester.presentKey({signal:He(),limitMs:n});if(s!==null)throw new ce("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.server});o||await i();let a=await this.snapshot(),
[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),await hf(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey({signal:He(),limitMs:e})).later}sendText(e,t){return this.
write(e,{kind:"Message",content_type:"text/plain",body:br(t)})}async write(e,t){if(t.kind==="Purge")return this.purge(e,t);if(!Pn(t))return this.writeSigned(this.sign(e,t));for(let n=0;;n++){let s=this.
writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof ce&&o.refusal==="WrongTurn"&&n<$d))throw o}}}async purge(e,t){try{return await this.
writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof ce&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,lr(0));let s=Mf(this.parts.requester.losses,e,t);if(!s||String(
ue(yo,s))===String(ue(yo,t)))throw n;return this.purge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,
c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw Jt(n[0],i);return i}async sign(e,t){Kd(t),ue(E,e);let{requester:n,reader:s}=this.parts;if(Rs(t)){
let{state:c}=await this.read(e,lr(0));return this.signNow(e,t,null,Wu(c.tip.tree.size))}let o=c=>Pn(t)?n.learnTime(c):s.probe(c);if(n.time.isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:
o,He()),!Pn(t))return this.signNow(e,t,null);let i=this.signNow(e,t,hi),a=await n.turnFor(i,{signal:He()});return a===null?i:this.signNow(e,t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.
key.signerOf(t,e===this.id);return Gu(o.key,this.id,e,t,i.deadline(),{...is,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>M.entries)throw new RangeError(`submit 1 to ${M.entries} entries`);
for(let t of e)Kd(t.entry.content),ue(It,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,t).catch(o=>{let i=[le,xt,yt,Pt].some(a=>o instanceof a);
throw n.length>0&&i&&o instanceof Error?new Tt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:me(o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.
group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.
take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),fh(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){let n=new ia(this.parts,e),s=async o=>{let i=await n.
open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<$d;f++){let{refusals:l,statement:u}=i.value.answer,h=o.map((d,m)=>{let g=ea(
l[m]??null)?d.entry.annex.turn:bo(u.value.verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every((d,m)=>d===o[m]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.
answer;if(a.length===0)throw o[0]&&c[0]?Jt(o[0],c[0]):new ce("NoAccess");return await Bh(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};function Kd(r){if(!Qo(r))throw new RangeError(
"the content is beyond the protocol's limits")}async function Cf({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(S.recall,{home:r.server,recovery:n.public});try{return(await mr(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw bt(o,"NotRegistered")?new ft("NoAccount"):o}}async function Hf({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?M.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(S.deposit,{home:e.server,vault:a});await mr(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw bt(f,"NotAllowed")?new ft("Outdated"):f})}async function zd({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(S.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await mr(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!bt(i,"NotAllowed"))throw i}}throw new ft(r.phrase?"Outdated":"NeedsPhrase")}function Nf({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>ue(ze,n).length<=M.noteBytes/2);return{kind:"Group",id:r,hints:t}}function Uf(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>yr.restore(r,s.save())),...[...n].map(([s,o])=>new yr(r,s,o))]}var Jg=64;async function Pf(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:Jg},s)),t}var Qg=1024,Yn=class r{options;user;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;if(!st(o,M.labelBytes))
throw new RangeError(`a name has at most ${M.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new Ns(n,s.server,n.addresses(s)):null,[u,h]=[new Oi(n,l!==
null),new fi(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&en(d)?d:null;this.user={key:t instanceof qt?t:qt.import(t.exportSeed()),name:o,home:l,homeHint:m,links:u,cards:new Map,dispatcher:h,
timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e){let{key:t,home:n,dispatcher:s,timeLimitMs:o}=this.user;if(!n)throw new RangeError("the client has no home");let i=t.signed(
S.registration,{user:t.public,home:n.server,handle:e,certificate:t.credential});await mr(n,{kind:"Register",value:i},"Done",o),s.tellAll({type:"Mended"})}unregister(e){return zd(this.user,e)}get keyring(){
return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery()}),s=await Cf(n.user,e),o=n.withKeys(qt.restore(e,s));return o.withGroups(
[],s?o.keyring.open(s):[])}deposit(e,t){return Hf(this.user,[{kind:"Handle",value:e},...t.map(Nf)],[])}async replacement(e){let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new ft("NeedsPhrase");let[
o,i]=await Cf(n,s).then(u=>[qt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[Uf(n,e,i),Math.max(o,t.keys.number)],l=(await Pf(a,u=>u.laterKey(uf).catch(()=>null))).map(u=>u!==null&&
u-c<=Qg?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:o})=>o),new Map],s=Hf(this.user,e.map(Nf),t).then(()=>null,o=>o);return await Pf(
e,o=>o.announceKeys().catch(i=>{n.set(o.id,i)})),{home:await s,groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Uf(this.user,e,t),handle:n}}async join(e,t){
let n=Cn(e),s=new yr(this.user,n.group,[],n);return{group:s,session:await s.join(n,t)}}group(e,t=[]){return new yr(this.user,e,t)}restore(e){return yr.restore(this.user,e)}};var zs=class{addresses({web:e}){return e&&ew(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+kh,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function ew(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function G(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function We(r,e,...t){let n=G("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Wd(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ne(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function Ae(r){return G("bdi","",r)}function Dr(r){let e=G("code","",r.slice(0,8));return e.title=r,e}function Ve(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function ca(){
let{port1:r,port2:e}=new MessageChannel;return new Promise(t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Vd={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},fa=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Vd))this.lines.
set(e,Object.assign(G("li",""),{id:`check-${e}`})),this.set(e,"waiting");ne("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),s?.replaceChildren(
G("strong","",Vd[e],G("span","unseen",`: ${t}. `)),G("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.set(e,"failed")}server(e){let t=this.serverNames.get(e),n=G(
"span","who",...t?[Ae(t)," "]:[],Dr(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.set(s,t.value.name);for(let o of document.querySelectorAll(`\
[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Ve(e.records.length,"signed record")} from that id`);let n=e.tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.
copied===null?"sealed":"ended by a loss",a=s===e.current.number;return G("li",a?"current":"",this.server(o),G("small","",`Tenure ${s}, ${a?"governs now":i}`))});ne("tenures").replaceChildren(...n)}showSnapshot({
statement:e,streams:t}){this.set("snapshot","passed",`${Ve(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var Df="guildhall.group.";function Xd(){navigator.storage?.persist()}function la(){return localStorage.getItem("guildhall.name")??""}function Yd(r){localStorage.setItem("guildhall.name",r)}function ln(){return Object.keys(localStorage).
filter(e=>e.startsWith(Df)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var Zn=class{group;stored;name;state="ready";constructor(e,t){this.stored=Gd(t),this.name=this.stored?.name,this.group=
this.stored?e.restore(this.stored.saved):e.group(t);let n=()=>this.state==="owed"&&this.save();addEventListener("pagehide",n),document.addEventListener("visibilitychange",n)}save(){let{group:e,name:t}=this;
if(t===void 0)return;let n=Gd(e.id);try{n&&n.saved!==this.stored?.saved&&e.merge(n.saved)}catch{return}this.stored={id:e.id,name:t,saved:e.save()},localStorage.setItem(Df+e.id,JSON.stringify(this.stored))}saveSoon(){
if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},1e3)}};function Gd(r){return JSON.parse(
localStorage.getItem(Df+r)??"null")}function Qn(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:Jd(qt.generate())}function Jn(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function Jd(r){return Jn({keyring:r.export(),unsaved:r.phrase?.words()})}function Kt(){return qt.import(Qn().keyring)}function da(){return Qn().unsaved}function ua(r){
return ln().map(({saved:e})=>r.restore(e))}function Zd({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)
throw r}var Ws=class{options;constructor(e){this.options={home:{...e,web:new URL(".",location.href).href},transport:new zs}}client(e=""){return new Yn({...this.options,key:Kt(),name:e,protectsOwnership:!da()})}async register(e){
await e.register(ha(e)).catch(t=>{if(!(t instanceof lt&&t.problem.kind==="HandleTaken"))throw t})}async list(e,t){let n=[...new Set([t.id,...ln().map(({id:s})=>s)])].sort().join();Qn().listed===n||!e.
keyring.certificate||(await e.deposit(ha(e),[t,...ua(e)]),Jn({...Qn(),listed:n}))}async addPhrase(){let e=Qn();Jd(Kt().withRecovery());let t=this.client();await t.deposit(ha(t),[]).catch(n=>{throw n instanceof
ft&&Jn(e),n}),Zd(await t.announceKeys(ua(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(Vt.parse(e)),await this.register(t),await t.deposit(ha(t),ua(t)),Jn({...Qn(),unsaved:void 0})}async replaceKey(e){
let t=this.client().withKeys(Kt().unlocked(Vt.parse(e))),{client:n,groups:s}=await t.replacement(ua(t));Jn({keyring:n.keyring.export()}),Zd(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},
s]=[await Yn.recover(Vt.parse(e),this.options),Kt()],o=s.public===t.keyring.public;if(!o&&ln().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profi\
le");Jn({keyring:(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=new Zn(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.
state.settings.name:f.name??a.id.slice(0,8),f.save()};await Promise.all(n.map(i))}};function ha({keyring:r}){return`web-${r.public.slice(0,16)}`}var tw={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",WrongKey:"The key in this browser has been replaced. \
Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in, you need an invite."};function Vs(r){return(r instanceof le?r.errors.
map(({cause:t})=>t):[r]).find(t=>t instanceof Re)}function Ff(r,e){return r instanceof le&&r.errors.some(({cause:t})=>t instanceof lt&&t.problem.kind===e)}function Fr(r){let e=r instanceof ce&&tw[r.refusal];
if(e)return e;if(r instanceof lt&&r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";let t=r instanceof Tt?r.cause:r;if(t instanceof Pt)return"\
The server is full. Members can still read, leave and delete. Ask its operator for more room.";let n=a=>Ff(t,a),s=r instanceof Tt?"No receipt came, so that may or may not be saved. ":"";if(n("Full"))return`${s}\
Your home says that the group's server is full. Ask its operator for more room.`;if(n("Stopped"))return`${s}Your home says that the group is stopped. Ask the operator of its server.`;if(r instanceof Tt)
return t instanceof xt||t instanceof yt?s+Fr(t):s.trim();if(r instanceof lt&&r.problem.kind==="NotAllowed")return`This server does not let you register. Ask its operator to allow your key: ${Kt().public}`;
let o=Vs(r);if(o)return`A server's answer failed the check \u201C${o.failure}\u201D, and was thrown away.`;if(r instanceof le)return"No server could answer for this group. Try again in a moment.";let i=r instanceof
Error?r.message:String(r);return`${i.charAt(0).toUpperCase()}${i.slice(1)}.`}function ut(r){let e=ne("problem");e.replaceChildren(Fr(r));let t=r instanceof De&&r.evidence;t&&e.append(We("link",()=>rw(
t),"Save the evidence"))}async function es(r,e){r.inert=!0;try{await e()}catch(t){r.inert=!1,ut(t)}}function un(){ne("problem").replaceChildren()}function rw(r){let e=URL.createObjectURL(new Blob([new Uint8Array(
r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var pa=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=ne("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit()})}stream;send;box=ne("draft");drafts=new Map;focus(){this.box.focus()}show(e){this.drafts.set(
this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){ne("compose").hidden=!this.box.value}submit(){un();try{if(new TextEncoder().
encode(this.box.value).length>M.bodyBytes)throw new RangeError(`a message has at most ${Ve(M.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){ut(e)}}};var nw={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},sw="This group cannot be reached. It will catch up by itself.",ow="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[iw,aw]=[5,2e3],ma=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Fr(e.cause)}`,this.isOut||=e.cause instanceof le||e.cause instanceof
xt,this.isBroken||=["Rollback","Fork"].includes(Vs(e.cause)?.failure??""),Ff(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}checkHistory(){if(this.isBroken)throw new Error("not\
hing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.now()/1e3+this.offsetS-e>iw?setTimeout(
t,aw):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof le||ut(e)),this.isRegistering=!1)}setAwaited(e){this.awaited=e,this.draw()}end(){
this.ended.abort(),ne("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${ow}.`:this.isOut?sw:"";ne("outage").textContent!==
e&&(ne("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&nw[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.set("tail",n?"running":"passed",n??
"Each commit links to the last")}};var Qd=5;function cw({addressed:r}){let{content:e}=r.entry;return e.kind==="Message"&&/^text\//i.test(e.content_type)?Ae(new TextDecoder().decode(e.body).slice(0,80)):`a ${e.kind.toLowerCase()}`}var ga=class{constructor(e,t){
this.group=e;this.keep=t}group;keep;root=Object.assign(G("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=e.slice(0,Qd).flatMap((a,c)=>[c>0?", ":
"",cw(a)]),n=We("link",()=>es(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=We("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"h\
as":"may have"} lost ${Ve(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(G("p","",...i,e.length>Qd?", and more. ":". ",n," ",s))}async each(e,t){try{for(let n of e)await t(n)}finally{
this.keep(),this.draw()}}};var wa=class{lines=new Map;show(e,...t){this.drop(e);let n=G("span","",...t);n.addEventListener("click",()=>this.drop(e)),this.lines.set(e,n),ne("notice").append(n)}drop(e){this.lines.get(e)?.remove(),
this.lines.delete(e)}};var fw=2e3;async function jr(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,fw*(1+Math.random())));try{return await r()}catch(n){if(!(n instanceof le||n instanceof xt)||Vs(n))throw n;e(n),await t}}}var lw=20,ya=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=G("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await jr(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,lw),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[G("li","offer",`and ${Ve(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await es(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>We("l\
ink",()=>s(a),a)),i=G("li","offer",G("span","",this.people.label(n)," offers you a place in ",Ae(t)),...o);return i}};var xa=class{constructor(e,t){this.group=e;this.screen=t;addEventListener("beforeunload",n=>{[...this.messages].some(({position:s})=>s===null)&&n.preventDefault()})}group;screen;messages=new Set;asks=new Map;waiters=new Set;add(e,t,n){
let s=G("li",""),o={stream:e,streamName:t,text:n,row:s,state:"waiting",signed:null,position:null};this.messages.add(o),ne("outbox").append(s),this.enqueue(o)}saw(e){for(let t of this.messages)t.position??=
e.find(({header:n})=>n.author===t.signed?.author)?.position??null}settle(){let e=null;for(let t of this.messages){let{stream:n,streamName:s,position:o,row:i}=t;if(o===null){t.state==="waiting"&&(e??="\
receipt");continue}let a=this.screen.shown(n);if(!a||o<a.floor){let c=["Saved in ",Ae(s),", where you can no longer read it."];i.className!=="unreadable"&&this.draw(t,"unreadable",...c,this.remover(t,
"Dismiss"))}else o<a.end?(this.remove(t),this.screen.reveal(n)):(e="tail",i.className!=="saved"&&this.draw(t,"saved","Saved in ",Ae(s)))}this.screen.setAwaited(e);for(let t of this.waiters)t()}unsaved(e,t){
return[...this.messages].filter(n=>n.stream===e&&n.position===null&&n.state===t)}enqueue(e){e.state="held";let t=this.unsaved(e.stream,"held");for(let s of t.slice(0,t.indexOf(e)+1))s.state="waiting",
this.draw(s,"waiting","Sending to ",Ae(s.streamName));let n=this.asks.get(e.stream);this.asks.set(e.stream,(n??0)+1),this.settle(),n===void 0&&this.drain(e.stream)}async drain(e){for(;;){let[[t],n]=[this.
unsaved(e,"waiting"),this.asks.get(e)];if(!t)break;try{await this.send(t)}catch(s){t.state==="dropped"?this.fail(t,s):t.position===null&&n===this.asks.get(e)&&this.hold(e,s)}this.settle()}this.asks.delete(
e)}async send(e){let{stream:t,text:n}=e;if(!e.signed){let i=new TextEncoder().encode(n),a=await this.group.sign(t,{kind:"Message",content_type:"text/plain",body:i}),c=S.author([a.entry.author,S.salt(a.
entry.salt)]);e.signed={entry:a,author:c,joined:this.screen.shown(t)?.joined}}let{signed:s}=e,[o="Misplaced"]=await this.group.submit([s.entry]);if(typeof o!="string")e.position=o.position,this.screen.
keepReceipt();else if(o==="DeadlinePassed"&&await this.wouldHaveShown(t,s))e.signed=null;else{let i=Jt(s.entry,o);throw o!=="Unsettled"&&(e.state="dropped"),(i instanceof ce||o==="DeadlinePassed")&&(e.
signed=null),i}}async wouldHaveShown(e,{joined:t}){let{streams:n}=await this.group.snapshot(),s=n.find(({state:i})=>i.head.stream===e);if(!s)return!1;let o=s.numbering.position(s.state.head.position);
return new Promise(i=>{let a=()=>{let c=this.screen.shown(e),f=c!==null&&c.joined===t;f&&c.end<=o||(this.waiters.delete(a),i(f))};this.waiters.add(a),a()})}hold(e,t){for(let n of this.unsaved(e,"waiti\
ng"))n.state="held",this.fail(n,t);t instanceof Tt&&this.screen.doubtTail()}fail(e,t){if(e.position!==null)return;t instanceof Tt||t instanceof ce||t instanceof jn||ut(t);let s=e.state==="held"&&!e.signed?
"Not sent yet.":Fr(t),o=[We("link",()=>this.enqueue(e),"Send again"),this.remover(e,"Discard")];this.draw(e,"failed","To ",Ae(e.streamName),`: ${s}`,...o)}remover(e,t){return We("link",()=>this.remove(
e),t)}draw({row:e,text:t},n,...s){e.className=n,e.replaceChildren(G("p","unsent",Ae(t)),G("small","",...s))}remove(e){this.messages.delete(e),e.row.remove()}};var ba=class{constructor(e){this.group=e}group;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){return this.want(e),this.knownLabel(e)}knownLabel(e){let t=G("spa\
n","who",Ae(this.nameOf(e))," ",Dr(e));return t.dataset.key=e,t}avatar(e){let t=G("span","avatar",this.initialOf(e));return t.style.setProperty("--hue",String(Number.parseInt(e.slice(0,4),16)%360)),t.
dataset.key=e,t.ariaHidden="true",t}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,changesRoster:n})=>t.class==="Purge"&&n)&&this.refresh()}refresh(){this.
current.clear();for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setName(e,t){this.current.add(e),this.names.set(e,t),this.isDrawn=!1}want(e){this.current.has(e)||(this.
current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await ca();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await jr(()=>this.group.
members(this.group.id,e));for(let n of e)this.names.set(n,t.get(n)?.profile.name??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof ce||ut(t)}}this.isAsking=!1}draw(){if(!this.isDrawn){this.isDrawn=
!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):this.initialOf(t);(n??e).textContent!==s&&((n??e).textContent=s)}}}nameOf(e){
return this.names.get(e)||"someone"}initialOf(e){return([...this.nameOf(e)][0]??"").toUpperCase()}};var uw=1e3,ep=40,tp={Owner:0,Moderator:1,Member:2},va=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await jr(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof ce||ut(t)}this.isListing=!1}}follow(e){e.members<=ep&&this.load(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>G("li","",this.people.knownLabel(
o),i==="Member"?"":G("small","",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,G("li","more",`and ${Ve(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>tp[e]-tp[t]).
slice(0,ep)}async list(){let e=new Map;for await(let[t,{role:n,profile:s}]of this.group.list(this.stream,"Roster"))if(this.stream===this.group.id&&this.people.setName(t,s.name),e.set(t,n).size>=uw)break;
return e}};var ka=class{root;choose;name=Ae("");unread=G("span","unread");constructor(e,t){this.choose=We(e,t,this.name),this.root=G("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=
e),this.unread.textContent=`${t}`,t===0?this.unread.remove():this.unread.parentNode||this.choose.append(this.unread),this.choose.ariaCurrent=String(n)}};var hw=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),dw=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"});function Ea(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=G(
"span","stamp",`${hw.format(o)} \xB7 #${e}`);return i.title=`${dw.format(o)}
Commit ${t}
Tenure ${n.tenure}`,G("li",r,...s,i)}function jf(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Ea("withheld",r,G("p","",G("strong","","Withheld."),t))}function rp(r,e){
if(!r.entry)return jf(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){let c=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];
return Ea("seal",r,G("p","",G("strong","","Handoff."),...c))}if(n.kind!=="Message")return Ea("event",r,G("p","",...pw(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?G("p","text",new TextDecoder().
decode(n.body)):G("p","opaque",`${Ve(n.body.length,"byte")} of `,Ae(n.content_type));i.dir="auto";let a=G("div","",s.label(t));if(t===e.me){let c=We("link retract",()=>es(c,()=>e.retract(r)),"Retract");
a.append(c)}return Ea("message",r,s.avatar(t),G("div","body",a,i))}function pw(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",Ae(r.name)];case"Join":return[e," joined"];case"\
Add":return[e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[
t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and\
 the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",
t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfi\
le":return[e," changed their profile"];case"Set":return[e,...gw(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" \
paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${r.ranges.map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is\
 no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went \
on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was d\
ismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function mw({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"\
ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${Ve(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` \
let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group ag\
ain"}}function gw(r){switch(r.kind){case"Name":return[" renamed this to ",Ae(r.value)];case"Topic":return[" set the topic: ",Ae(r.value)];case"History":return[r.value==="Full"?" opened history from he\
re on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Ve(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?
"every member":"only moderators"} set application keys`];case"Rule":return[mw(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",Ae(r.name)]}}var ww=1e3,yw=80,Sa=class{constructor(e,t,n){this.member=e;this.context=t;this.readBefore=n;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.
isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;top=G("div","top");list=G("ol","");root=G("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<yw}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop}get covered(){
let{floor:e,joined:t}=this.member;return{floor:e,joined:t,end:this.end}}append(e,t){this.end=t;let n=this.isFollowing,s=this.rowsOf(e);this.list.append(...s.map(({shown:i})=>i)),this.rows.push(...s);let o=e.
filter(({header:i})=>i.class==="Purge");if(this.withhold(o),this.purgesWhileLoading?.push(...o),n&&!this.purgesWhileLoading)for(let{shown:i}of this.rows.splice(0,Math.max(0,this.rows.length-ww)))i.remove();
this.drawTop(),n?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(this.end);for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.
rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:rp(
t,this.context)}))}withhold(e){if(e.length!==0)for(let t of this.rows){let n=t.shown.className==="message"&&e.find(o=>Fi(o,t.commit));if(!n)continue;let s=jf(t.commit,n.position);t.shown.replaceWith(s),
t.shown=s}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>ut(i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){
let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=We("older",()=>this.loadOlder(
t),`Load older (${Ve(me(t)-me(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=me(e),o=s===0n?"This is the start of the stream.":`Th\
e ${Ve(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(G("p","floor",G("strong","",`Your floor is #${e}.`),` ${o}`))}};var xw=100,Aa=class{constructor(e,t,n,s){this.kept=e;this.checks=n;let{group:o}=e;this.group=o,this.people=new ba(o),this.selected=o.id,this.context={me:t,checks:n,people:this.people,retract:i=>this.retract(
i)},this.composer=new pa(o.id,(i,a)=>this.send(i,a)),this.liveness=new ma(n,s),this.outbox=new xa(o,{shown:i=>this.streams.get(i)?.timeline.covered??null,reveal:i=>this.streams.get(i)?.timeline.scrollToEnd(),
doubtTail:()=>this.liveness.reconnect(),setAwaited:i=>this.liveness.setAwaited(i),keepReceipt:()=>e.save()})}kept;checks;streams=new Map;people;notices=new wa;group;context;composer;outbox;liveness;selected;verifiedCommits=0;caughtUp=!1;async follow(e){
ne("hall").hidden=!1,this.composer.focus(),e.snapshot.refusals.some(s=>s&&s!=="AlreadyMember")&&this.notices.show("invite","Part of this invite is no longer good.");let t=new ya(this.group,this.people),
n=new ga(this.group,()=>this.kept.save());ne("notice").after(t.root,n.root),this.liveness.watch(e);try{for await(let s of e)this.handle(s),this.liveness.handle(s),this.outbox.settle(),t.handle(s),s.kind===
"Lost"&&n.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await ca()}finally{this.liveness.end()}this.composer.close(),t.root.remove(),this.
notices.show(this.group.id,"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.
snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it\
.");break;case"Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":this.caughtUp=!0;break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":if(t.showChain(e.chain,n),e.chain.current.
copied!==null){let s=new Date(e.chain.current.copied*1e3).toLocaleString();this.notices.show("handoff",`The group has gone on from a copy. What was saved after ${s} may be lost.`);break}this.notices.show(
"handoff","The group was just handed to ",t.server(e.chain.current.server),". The owner and both servers signed for it.");break}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.
position(t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==null;if(s===this.group.id&&(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.
setName(this.context.me,o.profile.name)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(n),this.streams.set(s,{...i,numbering:n});return}i?.timeline.root.remove(),this.
notices.drop(s),s===this.selected&&un();let c=new Sa(o,this.context,async u=>{let{page:h}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:u,count:xw});return this.noteVerified(h),h.filter(
(d,m)=>m===0||!d.isSkippable)});c.root.hidden=s!==this.selected,ne("timelines").append(c.root);let f=new va(this.group,s,this.people,()=>this.drawMembers()),l=i?.button??new ka(s===this.group.id?"wide":
"circle",()=>this.select(s));i||ne("streams").append(l.root),this.streams.set(s,{timeline:c,roster:f,button:l,numbering:n,state:e,unread:0}),s===this.selected&&f.load(e),this.drawMembers()}close(e){let t=this.
streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",Ae(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.
state.members!==t.members;e.state=t,n&&t.head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.
streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));this.setState(o,t),this.noteVerified(i),e===this.group.id&&(this.people.holdTo(t.edits),this.people.notePurges(
i)),this.outbox.saw(i),o.timeline.append(i,n),this.caughtUp&&e!==this.selected&&(o.unread+=i.filter(({header:a})=>a.class==="Message").length)}noteVerified(e){this.verifiedCommits+=e.length,this.checks.
set("history","passed",`${Ve(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.
get(e);t&&(t.unread=0),t?.timeline.scrollToEnd(),t?.roster.load(t.state),this.drawMembers();for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);ne("member\
s").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw()}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n,unread:s}=t;if(t.button.draw(n.settings.name,s,e===this.selected),
e===this.selected){let{name:o,topic:i}=n.settings;document.title=`${o} \xB7 Guildhall`,ne("title").replaceChildren(Ae(o)),ne("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circl\
e"} of ${Ve(n.members,"member")}`,...i?[" \xB7 ",Ae(i)]:[])}}send(e,t){let n=this.streams.get(e);if(!n)throw new ce("NoAccess");this.liveness.checkHistory(),this.outbox.add(e,n.state.settings.name,t)}async retract({
stream:e,position:t,entry:n}){n&&await this.group.write(e,{kind:"Retract",position:t,salt_hash:S.salt(n.salt)})}};var Oa=class{constructor(e){this.account=e;ne("restore").addEventListener("click",()=>this.restore()),ne("my-key").addEventListener("click",()=>this.open()),this.remind()}account;dialog=ne("keys");remind(){
let[e,t]=[Kt().certificate!==null,da()!==void 0],n=e?"Your key is only in this browser. Clearing its data would lose all your groups.":"You have no recovery phrase. A lost key is lost for good, and a \
thief could lock you out.",s=We("link",()=>this.open(),e?"Save your recovery phrase":"Add a recovery phrase");ne("reminder").replaceChildren(...e&&!t?[]:[n,s])}open(){let e=da();e?this.showWords(e):Kt().
certificate?this.replace():this.add()}add(){this.show("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{
await this.account.addPhrase(),this.open()})}showWords(e){let t=G("ol","",...e.split(" ").map(s=>G("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoe\
ver has them is you.`;this.show("Your recovery phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",We("l\
ink",()=>this.open(),"Show the words again")];this.show("Check your copy",[...t,qf()],"Check",async n=>{await this.account.confirmSaved(n),this.dialog.close()})}replace(){let e="If a device of yours i\
s lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=We("link",()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your ke\
y",[e,t,qf()],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`If ${location.host} is your home, the phrase brings back your key and your groups.`;this.
show("Restore from your phrase",[e,qf()],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let[o,i]=[G("p",""),G("button","",n)];[o.role,i.type,this.dialog.ariaLabel]=
["alert","submit",e];let a=We("link",()=>this.dialog.close(),"Not now"),c=G("form","",G("h1","",e),...t,o,i,a);c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""],
await s(c.querySelector("textarea")?.value??"").catch(l=>o.append(Fr(l))),i.disabled=!1,this.remind()}),this.dialog.replaceChildren(c),this.dialog.onclose=()=>this.dialog.open||c.remove(),this.dialog.
open||this.dialog.showModal(),(c.querySelector("textarea")??i).focus()}};function qf(){let r={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"};return G("label","","Recovery ph\
rase",Object.assign(G("textarea",""),r))}var np={mode:"Messages"},tr=new fa;async function bw(){let r=await fetch("v1/server");if(!r.ok)throw new Error("this server does not say who it is");return r.json()}function op(r,e){let t=G("strong","",
Ae(la()||"You"));t.dataset.key=r.public,ne("me").replaceChildren(t,G("small","",Dr(r.public)," at home on ",Ae(e.name)))}async function ip(r,e,t,n,s){let o=new Ws(e),i=o.client(t);Yd(t),op(r,e);let a=new Zn(
i,n),{group:c}=a;c.clearCursors(),tr.set("invite","passed",Dr(n),s?" from your invite":" from your last visit");let f=()=>o.register(i),l=async()=>(tr.set("chain","running","Asking your home"),await f(),
tr.showChain(await c.locate(s??void 0),c),tr.set("snapshot","running",s?"Joining":"Resuming"),s?c.join(s,np):c.resume(np));try{let u=await jr(l,h=>ut(h instanceof xt?h:"this group cannot be reached. T\
he page keeps trying"));un(),Xd(),o.list(i,c).catch(()=>{}),history.replaceState(null,"",`#${n}`),ne("welcome").hidden=!0,await new Aa(a,r.public,tr,f).follow(u)}catch(u){throw u instanceof De&&a.save(),
u}}function ap(r){tr.failRunning(),ne("hall").hidden||tr.set("tail","failed","Stopped"),ut(r)}function sp(r,e,t){let n=ne("invite"),s=ne("name"),o=ne("join-button");ne("welcome").hidden=!1,s.value=la();
let i=ln().map(c=>Object.assign(G("a","","Return to ",Ae(c.name)),{href:`#${c.id}`}));if(ne("groups").replaceChildren(...i.map(c=>G("li","",c))),ne("join").addEventListener("submit",async c=>{c.preventDefault(),
un(),o.disabled=!0;try{let f=Cn(n.value);await ip(r,e,s.value.trim(),f.group,f)}catch(f){ne("invite-field").hidden=!1,ap(f)}o.disabled=!1}),!t)return;tr.set("invite","running");let a=Cn(t);tr.set("inv\
ite","passed",Dr(a.group)," from your invite"),n.value=t,ne("invite-field").hidden=!0,ne("greeting").textContent="You are invited",s.focus()}function vw(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,
(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function kw(){addEventListener("hashchange",()=>location.reload()),Wd();let r=Kt(),e=await bw();op(r,e),new Oa(new Ws(e));let t=vw();if(!ln().some(
({id:n})=>n===t))return sp(r,e,t);try{await ip(r,e,la(),t,null)}catch(n){if(!(n instanceof ce&&ne("hall").hidden))throw n;tr.set("snapshot","waiting","Refused"),ut(n),sp(r,e,"")}}kw().catch(ap);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
